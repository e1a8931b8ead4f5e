// The Unix time that the hosts agree on. Once a second this host asks a few others what their clocks show,
// and between those rounds the monotonic clock carries the result on. Any thread may call.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>

#include "channel/settings.h"
#include "copy/clock_vote.h"
#include "directory/directory.h"
#include "net/datagrams.h"

namespace ccr::copy {

class AgreedClock {
 public:
  // `address` is this host's, as others reach it.
  AgreedClock(directory::Directory& directory, const net::Datagrams& datagrams, std::string address);

  bool is_due() const { return has_news_ || Clock::now() >= next_round_.load(); }
  void step(const std::stop_token& stop);  // holds a round, and blocks; one thread at a time
  void on_datagram(ByteView datagram);

  Duration offset() const { return offset_.load(std::memory_order_relaxed); }  // for channel::GuestOptions
  Duration now() const;  // Unix time; this machine's own while there is no other
  // For a guest that is about to start: unless three clocks have been compared, blocks for a fresh round.
  void settle(const std::stop_token& stop);

 private:
  std::optional<Duration> held() const;
  void hold_round(bool lists_hosts, const std::stop_token& stop);
  std::vector<std::string> draw_hosts();
  void prefer(const std::string& address);
  void send(const std::string& to, ClockMessage::Kind kind, uint64_t round) const;
  void report(std::optional<Duration> error);

  directory::Directory& directory_;
  const net::Datagrams& datagrams_;
  const std::string address_;
  const Time started_ = Clock::now();
  std::atomic<Duration> offset_ = channel::kUnknownOffset;
  std::atomic<bool> is_agreed_ = false;  // some other host's clock has had a part in it
  std::atomic<bool> has_compared_three_ = false;
  std::atomic<bool> has_news_ = false;  // a reason for a round before its time
  std::atomic<Time> next_round_{};
  Duration list_interval_;  // these two are those of step()
  Time next_list_{};

  std::mutex round_mutex_;  // one round at a time; it is taken first, and guards the next field
  enum class Health { kRight, kWrong, kAlone } health_ = Health::kRight;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<std::string> peers_;  // whom it asks, the most promising first
  bool wants_peers_ = true;
  uint64_t round_ = 0;  // 0 between rounds
  Time asked_;
  std::map<std::string, ClockAnswer> answers_;  // by sender
};

}  // namespace ccr::copy
