#include "host/heirs.h"

#include "base/thread.h"
#include "base/units.h"
#include "control/placement.h"
#include "notary/roster.h"

namespace ccr::host {
namespace {

using protocol::Member;
using protocol::Role;

}  // namespace

Heirs::~Heirs() {
  if (!sender_) return;
  sender_->cancel();
  on_end_();
  if (last_) last_->set_value(fail("the upgrade has ended"));
  if (sent_.valid()) sent_.wait();
}

bool Heirs::has_spares() const {
  const auto has_one = [&](const Member& member) {
    const Result<control::HostReport> report =
        control::Client(services_.security, member.address).report(spec_.id);
    return report && std::ranges::any_of(report->copies, [&](const control::CopyReport& copy) {
             return !record_.names(copy.member.id) &&
                    std::ranges::count(members_, copy.member.id, &Member::id) == 0;
           });
  };
  return std::ranges::any_of(record_.members(), has_one);
}

Result<> Heirs::add(const Member& heir) {
  members_.push_back(heir);
  return incumbent_.with_succession([&](protocol::Succession& succession) -> Result<> {
    succession.add_heir(heir, Clock::now());
    return {};
  });
}

Result<> Heirs::place(Role role) {
  control::Need need{.spec = spec_, .role = role, .avoid = {services_.options.name}, .exposed = true};
  for (const Member& other : members_) need.avoid.push_back(other.host);
  if (spec_.survives_rack && role == Role::kWitness) need.avoid_racks = {services_.options.rack};
  const Member* standby = record_.replica(Role::kStandby);
  if (standby != nullptr && role == Role::kStandby) need.old_image_on = standby->host;
  if (standby != nullptr && role == Role::kWitness && members_.empty()) need.avoid.push_back(standby->host);
  const auto place_near = [&](const Member* old) {
    need.wanted = old != nullptr && std::ranges::count(need.avoid, old->host) == 0 ? old->host : "";
    return control::place(services_.directory, services_.security, need, program_,
                          services_.workers.stop_token());
  };
  Result<Member> placed = until_there_is_room([&] { return place_near(record_.replica(role)); });
  if (!placed) placed = place_near(nullptr);
  return add(CCR_TRY(std::move(placed)));
}

Result<> Heirs::place_standby() { return place(Role::kStandby); }

Result<> Heirs::place_witnesses(uint64_t resident_bytes) {
  CCR_TRY(place(Role::kWitness));
  return add(CCR_TRY(place_second_witness(resident_bytes)));  // no stopgap log leads to the new image (W6)
}

Result<Member> Heirs::place_second_witness(uint64_t resident_bytes) {
  const Member far = members_.back();
  notary::Roster& roster = services_.notaries.roster();
  CCR_TRY(roster.refresh_for({.primary = far}));
  const protocol::SharedDisks shared = roster.shared_disks(record_);
  control::Need need = control::need_of_disk(spec_, {far.host}, resident_bytes);
  std::ranges::copy(shared.beside(far.host), std::back_inserter(need.avoid));
  const std::stop_token stop = services_.workers.stop_token();
  const auto place_anywhere = [&] {
    return control::place(services_.directory, services_.security, need, program_, stop);
  };
  if (spec_.survives_rack) {
    need.avoid_racks = {std::string(shared.rack_of(far.host)), services_.options.rack};
    control::Need outside = need;
    outside.any_disk_with.reset();
    if (Result<Member> placed =
            control::place(services_.directory, services_.security, outside, program_, stop))
      return placed;
    need.avoid_racks.pop_back();
  }
  if (shared.count_as_one(record_.primary.host, far.host)) return until_there_is_room(place_anywhere);
  Result<Member> home = until_there_is_room(
      [&] { return control::place_beside(record_.primary, services_.security, need, program_, stop); });
  return home ? home : place_anywhere();
}

Result<> Heirs::check_room_for_standby() {
  return until_there_is_room([&]() -> Result<> {
    std::vector<directory::HostInfo> hosts = CCR_TRY(services_.directory.recent_hosts());
    const Member* standby = record_.replica(Role::kStandby);
    for (directory::HostInfo& host : hosts) {
      if (standby != nullptr && host.name == standby->host)
        host.spares.push_back({spec_.id, record_.spec.heap_bytes});
    }
    control::Need need{spec_, Role::kStandby, {services_.options.name, members_.front().host}};
    const control::Ranking ranking = control::rank_hosts(hosts, need, 0);
    if (ranking.hosts.empty()) return fail("no host has room for a standby ({})", ranking.obstacles);
    return {};
  });
}

Result<> Heirs::begin_fill(std::shared_ptr<const image::Image> image, const protocol::Checkpoint& start,
                           resync::SenderHooks hooks, bool is_urgent, std::function<void()> on_end) {
  resync::SenderOptions options{.block_count = static_cast<BlockNumber>(spec_.image_bytes / kBlockSize),
                                .is_urgent = is_urgent};
  for (const Member& heir : members_) {
    options.names.push_back("the new copy on " + heir.host);
    hooks.dials.emplace_back([this, heir] {
      return copy::dial_copy(services_, heir, {{"purpose", copy::kResyncPurpose}})
          .map_error([&](const Error& error) {
            return Error{fmt::format("the new copy on {} failed: {}", heir.host, error.message), error.code};
          });
    });
  }
  const auto as_at_start = [index = start.position.index](auto...) { return Result<protocol::Index>(index); };
  if (!hooks.open_window) hooks.open_window = as_at_start;
  if (!hooks.close_window) hooks.close_window = as_at_start;
  hooks.close_window = [this, close = std::move(hooks.close_window),
                        last = last_.emplace().get_future().share()]() -> Result<protocol::Index> {
    CCR_TRY(close());
    has_blocks_ = true;
    return last.get();
  };
  hooks.sent = [](size_t) {};
  on_end_ = std::move(on_end);
  sender_ = std::make_unique<resync::Sender>(std::move(image), start, std::move(hooks), std::move(options));
  sent_ = CCR_TRY(start_async([this] { return sender_->run(); }));
  return {};
}

std::string Heirs::describe_fill() const {
  const resync::Progress progress = sender_->progress();
  return fmt::format("{} of {} stored", format_size(progress.done_bytes), format_size(progress.total_bytes));
}

Result<> Heirs::await_blocks() {
  return incumbent_.wait_until([&]() -> Result<bool> {
    if (sent_.wait_for(0s) != std::future_status::ready) return has_blocks_.load();
    CCR_TRY(incumbent_.may_go_on());  // which may know the cause
    return sent_.get().map([] { return true; });
  });
}

Result<> Heirs::finish(protocol::Index last) {
  std::exchange(last_, std::nullopt)->set_value(last);
  CCR_TRY(incumbent_.wait_for(sent_));
  return sent_.get();
}

}  // namespace ccr::host
