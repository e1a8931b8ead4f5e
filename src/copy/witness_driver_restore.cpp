// How a witness gets its workload restored.
#include <spdlog/spdlog.h>

#include "control/placement.h"
#include "copy/witness_driver.h"
#include "protocol/record/current_spec.h"

namespace ccr::copy {
namespace {

// Reads all that a restore would, and returns its Streams::progress.
Result<uint64_t> rehearse(witness::Store& store, protocol::Index index) {
  const std::unique_ptr<image::Snapshot> snapshot = CCR_TRY(store.snapshot(index));
  CCR_TRY(snapshot->walk([](BlockNumber, const uint8_t*) { return Result<>(); }));
  return snapshot->checkpoint().streams.progress();
}

// A spare gives its memory up only if no host has other room, and `source` has just been read back whole
// (R11). Other workloads' standbys go last (R15).
Result<protocol::Member> find_host(Services& services, control::Need need,
                                   const std::weak_ptr<witness::Store>& source, protocol::Index index) {
  const Blob held = CCR_TRY(services.keeper.program_to_send(need.spec));
  const ByteView program = held.view();
  const auto place = [&] {
    return control::place(services.directory, services.security, need, program,
                          services.workers.stop_token());
  };
  Result<protocol::Member> placed = place();
  const auto has_spare = [&](const auto& host) { return host.has_old_image(need.spec.id); };
  if (placed) return placed;
  directory::Directory& directory = services.directory;
  if (std::ranges::any_of(
          CCR_TRY(directory.has_turn_to_read_all() ? directory.recent_hosts()
                                                   : directory.hosts_around({.spec = need.spec}, {})),
          has_spare)) {
    const std::shared_ptr<witness::Store> store = source.lock();
    if (!store) return placed;
    need.source_progress = CCR_TRY(rehearse(*store, index));
    if (placed = place(); placed) return placed;
  }
  if (!need.avoid.empty()) return placed;  // one of those may have room
  need.evicts = true;
  return place();
}

}  // namespace

void WitnessDriver::place_restore(const protocol::HostWish& wish) {
  const Time began = Clock::now();
  // The other tries read no disk, or pass over the host of a failed restore, so their failure says less.
  const bool is_thorough = wish.avoid.empty() && began >= next_rehearsal_;
  const protocol::Log& log = node_->replica()->holding()->log;
  control::Need need{current_spec(spec_, node_->record()), wish.role, wish.avoid, wish.wanted, node_->self()};
  const protocol::Record& record = node_->record();
  if (const auto seat = std::ranges::find(record.notaries, record.primary.host, &protocol::Notary::host);
      seat != record.notaries.end())
    need.last_host = *seat;
  in_background(
      [&services = services_, need, source = std::weak_ptr(is_thorough ? disk_.store() : nullptr),
       index = log.last_epoch_end(log.last().index)] { return find_host(services, need, source, index); },
      [this, is_thorough, began](const Result<protocol::Member>& member) {
        const Time now = Clock::now();
        if (!member && is_thorough) {
          next_rehearsal_ = now + (now - began);
          on_restore_failed(member.error());
        }
        node_->on_placed(member, now);
      });
}

// A failed restore may have met a page that differs. Only this witness's own replay can prove that against
// it, so the next restore gets one.
void WitnessDriver::accept_restore(const RestoreRequest& request, net::Incoming incoming) {
  const protocol::Term term = request.term;
  std::optional<protocol::Index> index;
  if (const protocol::Replica* replica = node_->replica(); replica->is_complete())
    index = term == kWhileFollowing ? replica->holding()->applied : replica->restore_point(term);
  if (!index) return incoming.refuse("this copy is not a witness in that term");
  services_.workers.start([this, &services = services_, link = net::BlockingLink::accept(std::move(incoming)),
                           store = disk_.store(), index = *index, hold = disk_.store()->hold(*index),
                           rebuild = disk_.has_failed_restore() ? 0 : request.rebuild,
                           percent = disk_.begin_restore(), mailbox = loop_.mailbox()]() mutable {
    const Result<> sent = send_restore(services.workers.stop_token(), std::move(link), *store,
                                       services.memory, index, rebuild, *percent);
    mailbox.post([this, sent] {
      disk_.end_restore(sent.has_value());
      if (!sent) on_restore_failed(sent.error());
    });
  });
}

void WitnessDriver::on_restore_failed(const Error& error) {
  const std::string obstacle = "it could not be restored: " + error.message;
  if (std::exchange(restore_obstacle_, obstacle) != obstacle) spdlog::warn("{}: {}", spec_.name, obstacle);
}

}  // namespace ccr::copy
