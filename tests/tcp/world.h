// One address's peers, primaries, log and network, in simulated time. A seed decides everything.
#pragma once

#include <list>

#include "tests/tcp/model_host.h"
#include "tests/tcp/observer.h"

namespace ccr::protocol::tcp {

// It sends its stream, and checks the echo.
struct ModelPeer {
  struct Habits {
    uint64_t total = 1000;  // then it shuts down
    size_t message = 100;
    Duration interval = 5ms;
    Time reads_from{};
    Time shuts_down_from{};
    ModelTcp::Traits traits{};
  };
  bool is_done() const { return tcp && tcp->state() >= ModelTcp::State::kTimeWait; }
  uint64_t expected_echo() const;

  Tuple tuple;  // a dial's own port is 0 until its SYN comes
  Habits habits;
  std::optional<ModelTcp> tcp{};
  uint64_t sent = 0;
  uint64_t received = 0;
  Time next_message{};
  Duration outstayed{};  // how long it was open after the whole echo had come
  bool has_shut_down = false;
};

class World {
 public:
  struct Conditions {
    int loss_percent = 0;
    int late_percent = 0;    // those take up to 300 ms
    int astray_percent = 0;  // a deposed primary gets a copy
    Duration longest_commit = 2ms;
    Duration time_per_byte{};  // of output. Commits then queue, as behind a guest that is short of cores
    size_t most_connections = kMaxConnections;
    bool gathers = false;                      // each successor does, for its first second
    uint64_t standing_bytes = kStandingBytes;  // with none, windows are as narrow as in a crowd
  };
  enum class Fault : uint8_t { kKill, kPowerCut, kFreeze, kCutOff };

  explicit World(uint64_t seed);

  ModelPeer& connect(uint16_t port, const ModelPeer::Habits& habits = {}, uint16_t from_port = 0);
  ModelPeer& await_dial(const ModelPeer::Habits& habits = {});  // which the guest makes
  void send_from_nowhere(const Segment& segment);
  void fail_over(Fault fault, Duration notice);
  void restore(const TestCheckpoint& backup);  // while there is no primary
  void stall_commits(Duration duration) { commits_from_ = now_ + duration; }
  void set_asleep(bool is_asleep) { is_asleep_ = is_asleep; }

  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& condition, Duration patience);
  Result<> finish();  // every peer ends as it should, and nothing is left of it
  const Result<>& verdict() const { return verdict_; }

  Time now() const { return now_; }
  uint64_t random(uint64_t below) { return random_() % below; }
  Service& service() { return primaries_.back().host->service(); }
  const std::list<ModelPeer>& peers() const { return peers_; }
  uint64_t commits() const { return applied_; }

  Conditions conditions;
  TestCheckpoint checkpoint;
  std::vector<Segment> said;  // by the primaries, while `records` is set
  bool records = false;
  uint64_t change_bytes = 0;

 private:
  struct Epoch {
    TestEntry entry;
    Time closed;
    Time arrives;
    Time is_answered;
    uint64_t index = 0;  // in the log, once it is applied
  };
  struct Primary {
    std::unique_ptr<ModelHost> host;
    uint64_t term = 0;
    std::deque<Epoch> epochs{};
    Time runs_from{};
    Time gathers_until = Time::max();
    Time ends = Time::max();
    Time keeps_until = Time::max();  // its filter
  };

  void start_primary();
  void step();
  void step(Primary& primary);
  void step(ModelPeer& peer);
  void commit(Primary& primary);
  void recall(uint64_t asker);
  void transmit(std::function<void()> arrive);
  void send_to_address(const Packet& packet);
  void receive_at_peer(const Packet& packet);
  void make_socket(ModelPeer& peer);
  void note(const Result<>& result);
  Result<> judge_end(const ModelPeer& peer) const;

  std::mt19937_64 random_;
  Time now_ = Time(1h);
  std::multimap<Time, std::function<void()>> in_flight_;
  std::list<Primary> primaries_;
  uint64_t term_ = 0;
  bool has_gone_back_ = false;  // the log takes no other's entries
  Time successor_due_ = Time::max();
  Time commits_from_{};
  Time queue_ends_{};
  bool is_asleep_ = false;
  std::deque<TestEntry> unreleased_;
  uint64_t applied_ = 0;
  uint64_t neighbour_ = 0;  // the term of the machine to which the peers send
  Time next_question_{};
  std::list<ModelPeer> peers_;
  Observer observer_;
  Result<> verdict_;
};

}  // namespace ccr::protocol::tcp
