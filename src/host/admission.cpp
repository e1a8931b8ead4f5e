#include "host/admission.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/stop.h"
#include "base/thread.h"

namespace ccr::host {
namespace {

using protocol::Role;

// Discards this host's copies of that kind that no primary counts on, and returns the image of one (R11).
std::shared_ptr<image::Image> reclaim_spares(Copies& copies, const control::Admission& admission) {
  std::shared_ptr<image::Image> reclaimed;
  for (const CopyRef& old : copies.list(admission.spec.id)) {
    if ((old.member().role == Role::kWitness) != (admission.member.role == Role::kWitness)) continue;
    const Time asked = Clock::now();
    bool taken = false;
    const auto take = [&](Copy& copy) -> Result<bool> {
      if (copy.node() == nullptr) return fail("it is starting");
      copy.node()->refresh();
      if (!copy.node()->is_spare(asked)) return false;
      copy.discard("a resync takes its place");
      reclaimed = copy.image();
      taken = true;
      return true;
    };
    while (old.call(take) == false && Clock::now() - asked < 200ms) std::this_thread::sleep_for(10ms);
    while (taken && reclaimed && copies.find(old.member().id)) std::this_thread::sleep_for(1ms);
  }
  return reclaimed;
}

Result<> create_workload(Services& services, const CopyRef& copy, const std::function<bool()>& caller_gone) {
  while (!CCR_TRY(copy.call(&Copy::guest_started))) {
    if (caller_gone()) return fail("`ccr create` was interrupted");
    std::this_thread::sleep_for(5ms);
  }
  if (!services.memory.has_room(0)) return fail("too little memory for what the guest took as it started");
  const protocol::Lookup created =
      CCR_TRY(services.directory.create({.spec = copy.spec(), .primary = copy.member()}));
  return copy.call([&](Copy& leader) -> Result<> {
    leader.lead(created);
    return {};
  });
}

Result<> admit_witness(Services& services, Copies& copies, const control::Admission& admission) {
  const std::shared_ptr<witness::Store> store =
      CCR_TRY(witness::Store::create(services.witness_path(admission.member.id), admission.member,
                                     admission.spec, services.witness_options()));
  CCR_TRY(copies.add(admission.spec, admission.member,
                     [&](Copy& copy) { return copy.start_witness(store, {}); }));
  return {};
}

void retry_or_give_up(Services& services, const std::function<void(const Path&)>& reopen,
                      std::string_view what, const Path& path, const Error& error) {
  // Busy: its last writer still waits for the disk. Again: there was no thread for it.
  if (error.code == EBUSY || error.code == EAGAIN || is_lack_of_room(error)) {
    spdlog::debug("cannot open the {} in {} yet: {}", what, path.string(), error.message);
    return services.workers.start([&services, &reopen, path] {
      if (sleep_unless_stopped(kAwaitRoomInterval, services.workers.stop_token())) reopen(path);
    });
  }
  spdlog::warn("cannot use the {} in {}: {}", what, path.string(), error.message);
  // An error from the system may pass, and the copy may be the last one.
  if (error.code == 0 || error.code == ENOENT) (void)witness::Store::destroy(path);
}

}  // namespace

Result<> admit(Services& services, Copies& copies, const control::Admission& admission,
               const std::function<bool()>& caller_gone) {
  const auto& [spec, member, source, exposed] = admission;
  if (member.host != services.options.name) return fail("this is host {}", services.options.name);
  std::shared_ptr<image::Image> image =
      member.role == Role::kPrimary ? nullptr : reclaim_spares(copies, admission);
  if (member.role == Role::kWitness) return admit_witness(services, copies, admission);

  if ((spec.cpu_features & ~channel::cpu_features()) != 0)
    return fail("its CPU lacks features that the guest may use");
  if (!image) image = CCR_TRY(services.memory.create_image(spec));
  const CopyRef added = CCR_TRY(copies.add(spec, member, [&](Copy& copy) {
    if (admission.member.role == Role::kStandby) return copy.start_standby(std::move(image));
    return admission.source ? copy.start_restore(std::move(image), *admission.source)
                            : copy.start_guest(std::move(image));
  }));
  if (member.role != Role::kPrimary || source) return {};
  Result<> created = create_workload(services, added, caller_gone);
  if (!created) added.post([reason = created.error().message](Copy& copy) { copy.discard(reason); });
  return created;
}

void reopen_witness(Services& services, Copies& copies, const Path& path) {
  Result<witness::Store::Opened> opened = witness::Store::open(path, services.witness_options());
  if (!opened)
    return retry_or_give_up(services, services.reopen_witness, "witness copy", path, opened.error());
  const witness::Recovered& recovered = opened->recovered;
  spdlog::info("{}: reopened witness copy {:016x}", recovered.spec.name, recovered.member.id);
  const Result<CopyRef> added = copies.add(recovered.spec, recovered.member, [&](Copy& copy) {
    return copy.start_witness(std::move(opened->store), recovered);
  });
  if (!added && added.error().code == EAGAIN)
    retry_or_give_up(services, services.reopen_witness, "witness copy", path, added.error());
}

void reopen_witnesses(Services& services, Copies& copies) {
  std::vector<std::jthread> openers;
  for (const auto& folder : std::filesystem::directory_iterator(services.witness_folder())) {
    const auto open = [&, path = folder.path()] { reopen_witness(services, copies, path); };
    if (Result<std::jthread> opener = start_thread(open)) {
      openers.push_back(std::move(*opener));
    } else {
      open();
    }
  }
}

void reopen_bridge(Services& services, Copies& copies, const Path& path) {
  const Result<witness::OpenedBridge> opened = witness::open_bridge(path);
  if (!opened) return retry_or_give_up(services, services.hand_back, "bridge", path, opened.error());
  const witness::Recovered& recovered = opened->recovered;
  spdlog::info("{}: reopened bridge {:016x}", recovered.spec.name, recovered.member.id);
  const Result<CopyRef> added =
      copies.add(recovered.spec, recovered.member, [&](Copy& copy) { return copy.start_handback(*opened); });
  if (!added && added.error().code == EAGAIN)
    retry_or_give_up(services, services.hand_back, "bridge", path, added.error());
}

void reopen_bridges(Services& services) {
  for (const auto& folder : std::filesystem::directory_iterator(services.bridges_folder()))
    services.workers.start(std::bind_front(services.hand_back, folder.path()));
}

}  // namespace ccr::host
