#include "host/copies.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/thread.h"
#include "protocol/record/current_spec.h"
#include "witness/folder.h"

namespace ccr::host {

Result<protocol::Spec> CopyRef::current_spec() const {
  return call([this](Copy& copy) -> Result<protocol::Spec> {
    return copy.node() != nullptr ? protocol::current_spec(*spec_, copy.node()->record()) : *spec_;
  });
}

Result<CopyRef> Copies::add(const protocol::Spec& spec, const protocol::Member& member,
                            const std::function<Result<>(Copy&)>& start) {
  if (find(member.id)) return fail("copy {:016x} is here already", member.id);
  std::promise<Result<CopyRef>> started;
  std::future<Result<CopyRef>> result = started.get_future();
  services_.workers.try_start(
      [this, spec, member, &start, started = std::move(started)](const Result<>& thread) mutable {
        if (!thread) return started.set_value(tl::unexpected(thread.error()));
        live(spec, member, start, std::move(started));
      });
  return result.get();
}

void Copies::live(const protocol::Spec& spec, const protocol::Member& member,
                  const std::function<Result<>(Copy&)>& start, std::promise<Result<CopyRef>> started) {
  ::pthread_setname_np(::pthread_self(),
                       fmt::format("{:.1}:{:.13}", name_of(member.role), spec.name).c_str());
  std::optional<std::string> discarded;
  Path files;
  std::optional<Error> failure;
  bool never_whole = false;
  protocol::Record known{.spec = spec, .version = 0};
  {
    const Result<std::unique_ptr<Copy>> made = construct<Copy>(services_, spec, member);
    if (!made) return started.set_value(tl::unexpected(made.error()));
    Copy& copy = **made;
    if (const Result<> result = start(copy); !result)
      return started.set_value(tl::unexpected(result.error()));
    const CopyRef reference(spec, member, copy);
    {
      const std::lock_guard lock(mutex_);
      copies_.emplace(member.id, reference);
    }
    started.set_value(reference);
    const std::stop_callback on_stop(services_.workers.stop_token(),
                                     [&] { reference.post([](Copy& stopping) { stopping.leave(); }); });
    discarded = copy.run();
    if (copy.must_reopen()) failure = copy.storage().stored().error();
    const protocol::Replica* replica = copy.node() != nullptr ? copy.node()->replica() : nullptr;
    if (failure && replica != nullptr) failure->message = replica->failure();
    never_whole = replica != nullptr && !replica->is_filled();
    if (copy.node() != nullptr) known = copy.node()->record();
    files = copy.is_bridge() ? services_.bridge_path(member.id) : services_.witness_path(member.id);
    const std::lock_guard lock(mutex_);
    copies_.erase(member.id);
  }
  if (!discarded) {
    if (!failure) return;
    // Its store failed before its fill could end, so it has acknowledged no epoch that lets a witness join.
    std::error_code error;
    if (never_whole && !std::filesystem::exists(witness::Folder{files}.manifest(), error) && !error)
      return services_.custody.abandon(files);
    services_.custody.reopen(files, failure);
    return;
  }
  spdlog::info("{}: closed copy {:016x}: {}", spec.name, member.id, *discarded);
  if (list(spec.id).empty()) services_.logs.forget(spec.id);
  if (member.role != protocol::Role::kWitness) return;
  never_whole ? services_.custody.abandon(files) : services_.custody.retire(files, known);
}

std::optional<CopyRef> Copies::find(protocol::CopyId id) {
  const std::lock_guard lock(mutex_);
  const auto found = copies_.find(id);
  return found == copies_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<CopyRef> Copies::list(std::optional<protocol::WorkloadId> only) {
  const std::lock_guard lock(mutex_);
  std::vector<CopyRef> found;
  for (const auto& [id, copy] : copies_) {
    if (!only || copy.spec().id == *only) found.push_back(copy);
  }
  return found;
}

}  // namespace ccr::host
