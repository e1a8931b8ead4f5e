#include "host/disk_probe.h"

#include "protocol/replication/stopgap.h"

namespace ccr::host {
namespace {

constexpr Duration kStalledAfter = 2s;  // its asker waits 3 s for a word, and 10 s in all
// A log lasts for two fills. At 500 MB/s each, this is enough for a guest that ships 15 MB/s.
constexpr uint64_t kImageBytesPerLogByte = 16;

}  // namespace

// A standby is not ready from when a write has failed or is late, until one has worked in time (R9).
void DiskProbe::start() {
  const std::lock_guard lock(mutex_);
  if (began_) return;
  began_ = Clock::now();
  services_.cannot_log_from = std::min(services_.cannot_log_from.load(), *began_ + protocol::kLogIsSlowAfter);
  services_.workers.start(std::bind_front(&DiskProbe::write, this, *began_), copy::Workers::Thread::kReused);
}

void DiskProbe::write(Time began) {
  const uint64_t room = services_.memory.largest_resident_bytes() / kImageBytesPerLogByte;
  const bool is_in_time = services_.stopgaps.append({}) && Clock::now() - began < protocol::kLogIsSlowAfter;
  const bool has_worked = is_in_time && services_.stopgaps.check_room(room);
  const std::lock_guard lock(mutex_);
  services_.cannot_log_from = has_worked ? Time::max() : Time();
  began_.reset();
  ended_at_ = Clock::now();
  ended_.notify_all();
}

// A disk that is only slow passes at the asker's next try.
Result<> DiskProbe::await_answer() {
  std::unique_lock lock(mutex_);
  if (Clock::now() - kStalledAfter < ended_at_) return {};
  lock.unlock();
  start();
  lock.lock();
  const std::optional<Time> awaited = began_;
  if (!awaited || ended_.wait_until(lock, *awaited + kStalledAfter, [&] { return began_ != awaited; }))
    return {};
  return fail("its disk has stalled");
}

}  // namespace ccr::host
