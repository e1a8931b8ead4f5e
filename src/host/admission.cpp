#include "host/admission.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/hash.h"
#include "base/stop.h"
#include "witness/manifest.h"
#include "witness/salvage.h"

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
      if (copy.is_bridge()) return fail("it is a bridge");
      copy.node()->refresh();
      if (!copy.node()->is_spare(asked)) return false;
      copy.discard("a resync takes its place");
      if (old.spec().heap_bytes == admission.spec.heap_bytes &&
          old.spec().image_bytes == admission.spec.image_bytes)
        reclaimed = copy.image();
      taken = true;
      return true;
    };
    while (old.call(take) == false && Clock::now() - asked < 200ms) std::this_thread::sleep_for(10ms);
    while (taken && reclaimed && copies.find(old.member().id)) std::this_thread::sleep_for(1ms);
  }
  return reclaimed;
}

Result<> record_and_lead(Services& services, const CopyRef& copy, const protocol::Streams& streams = {}) {
  const protocol::Lookup created =
      CCR_TRY(services.directory.create({.spec = copy.spec(), .primary = copy.member()}));
  return copy.call([&](Copy& leader) -> Result<> {
    leader.lead(created, streams);
    return {};
  });
}

Result<> discard_on_error(const CopyRef& added, Result<> outcome) {
  if (!outcome) added.post([reason = outcome.error().message](Copy& copy) { copy.discard(reason); });
  return outcome;
}

Result<> check_host(const Services& services, const control::Admission& admission) {
  if (admission.member.host != services.options.name) return fail("this is host {}", services.options.name);
  if (admission.member.role != Role::kWitness &&
      (admission.spec.cpu_features & ~channel::cpu_features()) != 0)
    return fail("its CPU lacks features that the guest may use");
  return {};
}

Result<> create_workload(Services& services, const CopyRef& copy, const std::function<bool()>& caller_gone) {
  while (!CCR_TRY(copy.call(&Copy::guest_started))) {
    if (caller_gone()) return fail("`ccr create` was interrupted");
    std::this_thread::sleep_for(5ms);
  }
  if (!services.memory.has_room(0)) return fail("too little memory for what the guest took as it started");
  return record_and_lead(services, copy);
}

Result<> admit_witness(Services& services, Copies& copies, const control::Admission& admission) {
  const Path folder = services.witness_path(admission.member.id);
  std::shared_ptr<witness::Store> store =
      CCR_TRY(witness::Store::create(folder, admission.member, admission.spec, services.witness_options()));
  const Result<CopyRef> added =
      copies.add(admission.spec, admission.member, [&](Copy& copy) { return copy.start_witness(store, {}); });
  store.reset();
  if (!added) services.custody.abandon(folder);
  return added.map([](const CopyRef&) {});
}

Result<> open_copy(Services& services, Copies& copies, const Path& folder, bool check_at_once) {
  const auto add = [&](std::string_view what, const witness::Recovered& recovered, const auto& start) {
    spdlog::info("{}: reopened {} {:016x}", recovered.spec.name, what, recovered.member.id);
    return copies.add(recovered.spec, recovered.member, start).map([](const CopyRef&) {});
  };
  if (folder.parent_path() == services.bridges_folder()) {
    const witness::OpenedBridge bridge = CCR_TRY(witness::open_bridge(folder));
    return add("bridge", bridge.recovered, [&](Copy& copy) { return copy.start_handback(bridge); });
  }
  witness::Options options = services.witness_options();
  options.check_at_once = check_at_once;
  witness::Store::Opened opened = CCR_TRY(witness::Store::open(folder, options));
  return add("witness copy", opened.recovered,
             [&](Copy& copy) { return copy.start_witness(std::move(opened.store), opened.recovered); });
}

}  // namespace

Result<> admit(Services& services, Copies& copies, const control::Admission& admission,
               const std::function<bool()>& caller_gone) {
  const auto& [spec, member, source, exposed, files_hash] = admission;
  CCR_TRY(check_host(services, admission));
  std::shared_ptr<image::Image> image =
      member.role == Role::kPrimary ? nullptr : reclaim_spares(copies, admission);
  if (member.role == Role::kWitness) return admit_witness(services, copies, admission);

  if (!image) image = CCR_TRY(services.memory.create_image(spec));
  const CopyRef added = CCR_TRY(copies.add(spec, member, [&](Copy& copy) {
    if (admission.member.role == Role::kStandby) return copy.start_standby(std::move(image));
    return admission.source ? copy.start_restore(std::move(image), *admission.source)
                            : copy.start_guest(std::move(image), admission.files_hash);
  }));
  if (member.role != Role::kPrimary || source) return {};
  return discard_on_error(added, create_workload(services, added, caller_gone));
}

Result<> admit_seeded(Services& services, Copies& copies, const control::Admission& admission,
                      const Seed& seed) {
  CCR_TRY(check_host(services, admission));
  const std::shared_ptr<image::Image> image = CCR_TRY(services.memory.create_image(admission.spec));
  const protocol::Streams streams = CCR_TRY(seed(image));
  const CopyRef added = CCR_TRY(copies.add(admission.spec, admission.member, [&](Copy& copy) -> Result<> {
    copy.start_seeded(image);
    return {};
  }));
  return discard_on_error(added, record_and_lead(services, added, streams));
}

void take_stock(Services& services, Copies& copies) {
  services.open_copy = std::bind_front(open_copy, std::ref(services), std::ref(copies));
  services.custody.start();
  services.workers.start([&] {
    do {
      std::vector<protocol::Spec> in_use;
      for (const CopyRef& copy : copies.list()) in_use.push_back(copy.spec());
      services.programs.scrub(in_use);
    } while (sleep_unless_stopped(1s, services.workers.stop_token()));
  });
}

// The damaged files stay as they are, so that mending them can still bring everything back.
Result<control::CopyReport> salvage(Services& services, Copies& copies, protocol::CopyId id, bool keep) {
  const std::vector<control::UnusableCopy> unusable = services.custody.unusable();
  const auto found = std::ranges::find(unusable, id, &control::UnusableCopy::id);
  if (id == 0 || found == unusable.end())
    return fail("host {} has no such unusable copy", services.options.name);
  const Path source = found->path;
  const protocol::Member member = services.housed_here({random_id(), Role::kWitness});
  const Path target = keep ? source.parent_path() / folder_name(member.id) : Path();
  const bool is_bridge = source == services.bridge_path(id);
  std::optional<uint64_t> follows;
  if (is_bridge) follows = CCR_TRY(witness::Manifest::load({source})).checkpoint.position.index;
  const auto save = is_bridge ? witness::salvage_bridge : witness::salvage;
  const Result<witness::Salvaged> salvaged = save(source, target, member);
  if (!salvaged && keep) services.custody.abandon(target);
  if (!salvaged) return tl::unexpected(salvaged.error());
  if (keep && !services.custody.reopen(target) && !copies.find(member.id))
    return fail("{} was saved from it, but does not open", target.string());
  return control::CopyReport{
      .member = member,
      .record = found->record.value_or(protocol::Record{.spec = salvaged->spec, .version = 0}),
      .term = salvaged->term,
      .index = salvaged->position.index,
      .epoch = salvaged->position.epoch,
      .complete = !is_bridge,
      .follows = follows,
      .spec = salvaged->spec};
}

}  // namespace ccr::host
