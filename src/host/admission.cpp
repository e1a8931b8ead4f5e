#include "host/admission.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "archive/records.h"
#include "base/hash.h"
#include "channel/cpu_names.h"
#include "control/client.h"
#include "host/eviction.h"
#include "witness/manifest.h"
#include "witness/salvage.h"

namespace ccr::host {
namespace {

using protocol::Role;

constexpr Duration kSpareAnswerLimit = 200ms;  // for its read of etcd
constexpr Duration kOldImageLimit = 600ms;     // for one that no record names, and is worth a fill
constexpr Duration kFreeingLimit = 2s;

void wait_while(const std::function<bool()>& condition, Duration limit) {
  for (const Time end = Clock::now() + limit; condition() && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
}

std::vector<CopyRef> copies_like(Copies& copies, const control::Admission& admission) {
  std::vector<CopyRef> found = copies.list(admission.spec.id);
  std::erase_if(found, [&](const CopyRef& old) {
    return (old.member().role == Role::kWitness) != (admission.member.role == Role::kWitness);
  });
  return found;
}

// Closes it if no primary counts on it (R11), and then returns its image, which is null for a witness. Only a
// restore gives `latest`, since a standby that lags there can never take over.
std::optional<copy::OldImage> close_if_spare(const CopyRef& old, std::string_view reason,
                                             const protocol::Record& latest = {}) {
  std::optional<copy::OldImage> taken;
  const Time asked = Clock::now();
  Duration limit = kSpareAnswerLimit;
  const auto take = [&](Copy& copy) -> Result<bool> {
    if (copy.node() == nullptr) return fail("it is starting");
    if (copy.is_bridge()) return fail("it is a bridge");
    protocol::Node& node = *copy.node();
    node.refresh();
    const bool lags = latest.has_laggard(old.member().id) && node.record() == latest;
    const bool is_left_out = node.record().version != 0 && !node.record().names(old.member().id);
    if (is_left_out && copy.image()) limit = kOldImageLimit;
    if (!lags && !node.is_spare(asked)) return false;
    taken = copy.close_for_image(std::string(reason));
    return true;
  };
  while (old.call(take) == false && Clock::now() - asked < limit) std::this_thread::sleep_for(5ms);
  return taken;
}

// The primary that asks has all that a spare has, and a resync sends only what the spare's image lacks.
Result<copy::OldImage> image_for_standby(Services& services, Copies& copies,
                                         const control::Admission& admission) {
  const protocol::Spec& spec = admission.spec;
  CCR_TRY(check_not_evicting(services));
  std::optional<copy::OldImage> reused = services.old_images.take(spec.id);
  std::shared_ptr<image::Image> to_replace;  // if this one is an upgrade's
  for (const CopyRef& old : copies_like(copies, admission)) {
    std::optional<copy::OldImage> closed = close_if_spare(old, "a resync takes its place");
    if (!closed && old.spec().conversion != spec.conversion)
      to_replace = old.call([](Copy& copy) { return Result<std::shared_ptr<image::Image>>(copy.image()); })
                       .value_or(nullptr);
    if (!closed || !closed->image) continue;
    await_closed(copies, old, *closed->image);
    if (!reused || !closed->lineage.moments.empty()) reused = std::move(closed);
  }
  if (reused && reused->spec.image_bytes <= spec.image_bytes) {
    const std::shared_ptr<image::Image> image = CCR_TRY(services.memory.share_image(spec, reused->image));
    if (image->fit()) return copy::OldImage{spec, image, std::move(reused->lineage)};
  }
  reused.reset();
  Result<std::shared_ptr<image::Image>> image = services.memory.create_image(spec, to_replace);
  const std::string& rack = services.options.rack;
  const auto outranks = [&](const protocol::Spec& other) { return is_borrower(other, rack); };
  if (!image && !outranks(spec) && std::ranges::any_of(copies.list(), outranks, &CopyRef::spec)) {
    image = create_image_by_eviction(services, copies, spec,
                                     fmt::format("{} needs its own rack's room", spec.name), outranks);
  }
  return copy::OldImage{spec, CCR_TRY(std::move(image))};
}

// N6 and W5. The notes are read first, since the witness may still be getting entries.
Result<bool> is_up_to_date(Services& services, const protocol::Member& witness,
                           const protocol::Lookup& stored) {
  const protocol::Record& record = stored.record;
  if (!stored.is_latest) return fail("its memory holds an old copy, which stays until the notaries answer");
  std::set<std::string> addresses;
  for (const protocol::Notary& notary : record.notaries) addresses.insert(notary.address);
  protocol::Mark released = record.floor;
  for (const auto& [address, holdings] : services.notaries.read(addresses, record.spec.id)) {
    if (!holdings) continue;
    for (const auto& [workload, entry] : holdings->entries) {
      if (entry.note_generation == generation_of(record)) released = std::max(released, entry.note);
    }
  }
  const control::HostReport report =
      CCR_TRY(control::Client(services.security, witness.address).report(record.spec.id));
  return record.has_replica(witness.id) &&
         std::ranges::any_of(report.copies, [&](const control::CopyReport& copy) {
           return copy.member.id == witness.id && copy.whole >= released;
         });
}

// A spare may be the last copy but one. It gives way only to a witness that is whole, and not rolled back.
Result<std::shared_ptr<image::Image>> image_for_primary(Services& services, Copies& copies,
                                                        const control::Admission& admission) {
  const protocol::Spec& spec = admission.spec;
  services.old_images.take(spec.id);  // no recovery can use it
  Result<std::shared_ptr<image::Image>> image = services.memory.create_image(spec);
  if (image || !admission.source) return image;
  if (admission.evicts) {
    return create_image_by_eviction(services, copies, spec,
                                    fmt::format("{} is down, and needs its memory", spec.name),
                                    [](const protocol::Spec&) { return true; });
  }
  if (!admission.source_progress) return image;
  const protocol::Lookup stored = CCR_TRY(services.notaries.lookup(spec));
  if (*admission.source_progress < stored.floor ||
      !CCR_TRY(is_up_to_date(services, *admission.source, stored)))
    return fail("its memory holds an old copy, which stays because the witness lacks released replies");
  for (const CopyRef& old : copies_like(copies, admission)) {
    const std::weak_ptr<image::Image> freed =
        close_if_spare(old, "a restore needs its memory", stored.record).value_or(copy::OldImage{}).image;
    wait_while([&] { return !freed.expired(); }, kFreeingLimit);
  }
  return services.memory.create_image(spec);
}

Result<> record_and_lead(Services& services, const CopyRef& copy, const protocol::Streams& streams = {},
                         const std::string& archive = {}) {
  protocol::Record first{.spec = copy.spec(), .primary = copy.member()};
  if (!archive.empty()) first.archives = {archive::inherited(archive)};
  const protocol::Lookup created = CCR_TRY(services.notaries.create(std::move(first)));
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
  const uint64_t lacking = admission.spec.cpu_features & ~channel::cpu_features();
  if (admission.member.role != Role::kWitness && lacking != 0)
    return fail("its CPU lacks {}, which the guest may use", channel::name_cpu_features(lacking));
  if (!admission.spec.has_address() || admission.member.role == Role::kWitness) return {};
  const protocol::tcp::Subnet address = CCR_TRY(protocol::tcp::Subnet::parse(admission.spec.address));
  CCR_TRY(edge::check_ports(admission.spec.ports()));
  const bool is_new = admission.member.role == Role::kPrimary && !admission.source;
  return is_new ? services.client_device.check_unused(address)
                : services.client_device.find_for(address).map([](const edge::Device&) {});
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

void make_room_for_witness(Services& services, Copies& copies, const control::Admission& admission) {
  if (!check_host(services, admission)) return;
  for (const CopyRef& old : copies_like(copies, admission)) {
    const protocol::CopyId id = old.member().id;
    const Result<protocol::Record> known = old.call([](Copy& copy) -> Result<protocol::Record> {
      if (copy.node() == nullptr || copy.is_bridge() || !copy.node()->replica()->is_filled())
        return fail("it holds no image");
      return copy.node()->record();
    });
    if (known && !services.custody.would_delete(id, *known)) continue;
    if (!close_if_spare(old, "a resync takes its place")) continue;
    std::error_code error;
    wait_while([&] { return std::filesystem::exists(services.witness_path(id), error); }, kFreeingLimit);
  }
}

Result<> admit(Services& services, Copies& copies, const control::Admission& admission,
               const std::function<bool()>& caller_gone) {
  const protocol::Member& member = admission.member;
  CCR_TRY(check_host(services, admission));
  if (member.role == Role::kWitness) return admit_witness(services, copies, admission);
  if (member.role == Role::kStandby) {
    copy::OldImage old = CCR_TRY(image_for_standby(services, copies, admission));
    const auto start = [&](Copy& copy) {
      return copy.start_standby(std::move(old.image), std::move(old.lineage));
    };
    return copies.add(admission.spec, member, start).map([](const CopyRef&) {});
  }

  std::shared_ptr<image::Image> image = CCR_TRY(image_for_primary(services, copies, admission));
  const CopyRef added = CCR_TRY(copies.add(admission.spec, member, [&](Copy& copy) {
    return admission.source ? copy.start_restore(std::move(image), *admission.source)
                            : copy.start_guest(std::move(image), admission.files_hash);
  }));
  return admission.source ? Result<>()
                          : discard_on_error(added, create_workload(services, added, caller_gone));
}

void await_closed(Copies& copies, const CopyRef& old, image::Image& image) {
  while (copies.find(old.member().id)) std::this_thread::sleep_for(200us);
  const std::lock_guard outwait_its_fill(image.fill_mutex());
}

Result<> admit_seeded(Services& services, Copies& copies, const control::Admission& admission,
                      const Seed& seed) {
  CCR_TRY(check_host(services, admission));
  const std::shared_ptr<image::Image> image = CCR_TRY(services.memory.create_image(admission.spec));
  protocol::Datagrams published;
  const protocol::Streams streams = CCR_TRY(seed(image, published));
  const CopyRef added = CCR_TRY(copies.add(admission.spec, admission.member, [&](Copy& copy) -> Result<> {
    copy.start_seeded(image);
    copy.inherit_datagrams(nullptr, std::move(published));
    return {};
  }));
  return discard_on_error(added, record_and_lead(services, added, streams, admission.archive));
}

void take_stock(Services& services, Copies& copies) {
  services.open_copy = std::bind_front(open_copy, std::ref(services), std::ref(copies));
  services.custody.start();
  services.stopgaps.find_files();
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
  if (!salvaged) {  // force may pass over a copy only if the error cannot pass
    const Error& error = salvaged.error();
    const bool is_final = witness::is_damage(error) && !witness::is_disk_error(error);
    return tl::unexpected(Error{error.message, is_final ? 0 : EBUSY});
  }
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
      .spec = salvaged->spec,
      .whole = salvaged->position.mark()};
}

}  // namespace ccr::host
