#include "protocol/bridge_keeper.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr uint64_t kLongBytes = 64 * kMiB;
constexpr uint64_t kLimitBesidesImage =
    2 * kGiB;                            // it must outlast a resync, which takes as long as the image
constexpr uint64_t kPadding = 4 * kKiB;  // of one write, at most

}  // namespace

void BridgeKeeper::open(const Member& witness, Index held, const Log& log, Time now) {
  held_ = written_ = std::max(held, log.base().index);
  last_at_opening_ = log.last().index;
  opened_ = progressed_ = now;
  exists_ = false;
  bytes_ = 0;
  failure_.clear();
  bridge_ = Bridge{context_.environment.open_bridge(log.position(held_)), witness};
}

void BridgeKeeper::extend(const Log& log, Index released, Time now) {
  if (!is_sound()) return;
  if (exists_ && held_ == written_) progressed_ = now;
  if (now - progressed_ >= kDropReplicaAfter) return give_up("its disk has stalled");
  if (bytes_ >= kLimitBesidesImage + context_.record().spec.image_bytes) return give_up("it grew too long");
  bytes_ += log.bytes_between(written_, log.last().index);
  while (written_ < log.last().index) context_.environment.extend_bridge(log.entry(++written_), released);
}

void BridgeKeeper::close(BridgeEnd end) {
  if (std::exchange(bridge_, std::nullopt)) context_.environment.close_bridge(end);
}

void BridgeKeeper::on_stored(const Result<Index>& held, Time now) {
  if (!is_sound()) return;
  if (!held) return give_up(held.error().message);
  if (std::exchange(exists_, true) && *held == held_) return;
  progressed_ = now;
  bytes_ += kPadding;
  held_ = *held;
}

bool BridgeKeeper::is_long(Time now) const {
  return bytes_ >= kLongBytes || now - opened_ >= kBridgeLongAfter;
}

bool BridgeKeeper::holds(Index index) const { return exists_ && held_ >= std::max(index, last_at_opening_); }

void BridgeKeeper::give_up(std::string reason) {
  failure_ = std::move(reason);
  context_.environment.note("the bridge has failed: " + failure_);
}

}  // namespace ccr::protocol
