// How connections with a backlog share a guest's time, in a model of a stream, its guest and its log.
#include <gtest/gtest.h>

#include <deque>

#include "protocol/streams/connection.h"

namespace ccr::protocol {
namespace {

struct Habit {
  double rate = 0;  // requests a second
  size_t request_bytes = 0;
  Duration work{};  // for each
};

constexpr Habit kModest{100, 2, 300us};
constexpr Habit kCostly{500'000, 2, 300us};

class Backlogs : public testing::Test, protected InputStream {
 protected:
  struct Client {
    Habit habit;
    Connection connection;
    double sent = 0;  // requests
    uint64_t read_bytes = 0;
    uint64_t fed_bytes = 0;
    uint64_t pieces = 0;
    uint64_t answered = 0;
    Time began;
    bool is_in_line = false;
    Duration longest_wait{};
    Time heard = began;
    Duration longest_silence{};
  };
  struct Callback {
    Client* client;
    uint64_t requests;
    uint64_t end_offset;
    Time ended;
    Time released = Time::max();
  };

  Client& add(const Habit& habit, int count = 1) {
    for (; count > 0; --count) {
      clients.push_back({.habit = habit, .connection = {group, clients.size(), {}, now}, .began = now});
    }
    return clients.back();
  }

  // Returns for what part of that time the guest has worked.
  double run_for(Duration time) {
    Duration worked{};
    for (Client& client : clients) client.longest_wait = client.longest_silence = {};
    for (const Time end = now + time; now < end; now += 1ms) {
      close_epochs();
      for (; !callbacks.empty() && callbacks.front().released <= now; callbacks.pop_front())
        worked += release(callbacks.front());
      group.follow_answers(now);
      for (Client& client : clients) send(client);
      serve();
    }
    return to_seconds(worked) / to_seconds(time);
  }

  void send(Client& client) {
    client.sent += client.habit.rate / 1000;
    const Time due =
        client.began + from_seconds(static_cast<double>(client.answered + 1) / client.habit.rate);
    client.longest_wait = std::max(client.longest_wait, now - due);
    client.longest_silence = std::max(client.longest_silence, now - client.heard);
    const bool waits = unread(client) > 0 || client.connection.holds_input();
    if (waits && !std::exchange(client.is_in_line, true)) line.push_back(&client);
  }

  static uint64_t unread(const Client& client) {
    return static_cast<uint64_t>(client.sent) * client.habit.request_bytes - client.read_bytes;
  }

  // In a gateway's order: one that has had a turn goes round again, behind those that have had none.
  void serve() {
    std::deque<Client*> refused;
    for (; !line.empty() && has_room(); line.pop_front()) {
      Client& client = *line.front();
      size_t passed = 0;
      if (client.connection.holds_input()) {
        passed = client.connection.pass_held_input(0, now);
      } else {
        const size_t room = client.connection.input_room();
        const size_t size = std::min(room, unread(client));
        client.read_bytes += size;
        passed = client.connection.on_input(ByteView(zeros).first(size), size < room, 0, now);
      }
      client.is_in_line = unread(client) > 0 || client.connection.holds_input();
      if (client.is_in_line) (passed > 0 ? line : refused).push_back(&client);
    }
    line.insert(line.end(), refused.begin(), refused.end());
  }

  void push(const Event& event) override {
    Client& client = clients[event.connection];
    const uint64_t before = std::exchange(client.fed_bytes, client.fed_bytes + event.data.size());
    const uint64_t requests =
        client.fed_bytes / client.habit.request_bytes - before / client.habit.request_bytes;
    ++client.pieces;
    guest_free = std::max(guest_free, now) + client.habit.work * requests;
    callbacks.push_back({&client, requests, end_offset += event.encoded_size(), guest_free});
  }

  // After so much work, or once there is no more.
  void close_epochs() {
    auto first = std::ranges::lower_bound(callbacks, Time::max(), {}, &Callback::released);
    for (auto last = first; last != callbacks.end() && last->ended <= now; ++last) {
      const Time began = first->ended - first->client->habit.work * first->requests;
      if (last->ended - began < epoch && last + 1 != callbacks.end()) continue;
      const Time durable = last->ended + flush - last->ended.time_since_epoch() % flush;
      for (; first <= last; ++first) first->released = durable + latency;
    }
  }

  Duration release(const Callback& callback) {
    if (callback.requests > 0) {
      callback.client->connection.on_output({EventKind::kData, 0, ByteView(zeros).first(1)});
      callback.client->heard = now;
    }
    callback.client->answered += callback.requests;
    released_offset = callback.end_offset;
    return callback.client->habit.work * callback.requests;
  }

  const Record& record() const override { return workload; }
  uint64_t input_released() const override { return released_offset; }
  uint64_t input_end() const override { return end_offset; }
  uint64_t others_progress() const override { return 0; }

  Duration epoch = 1ms;
  Duration latency = 1ms;
  Duration flush = 1ms;  // the disk's period
  const Bytes zeros = Bytes(kMaxEventData);
  const Record workload{};
  Time now = Time(1h);
  Time guest_free{};
  uint64_t end_offset = 0;
  uint64_t released_offset = 0;
  ConnectionGroup group{*this};
  std::deque<Client> clients;
  std::deque<Client*> line;
  std::deque<Callback> callbacks;
};

TEST_F(Backlogs, Bug11109ACostlyClientKeepsTheGuestBusyAndAModestOneHardlyWaits) {
  const Client& modest = add(kModest);
  run_for(1s);
  add(kCostly);
  run_for(2s);
  EXPECT_LT(modest.longest_wait / 1ms, 800);  // a first window of 4 KiB is trusted
  EXPECT_GT(run_for(20s), 0.98);
  EXPECT_LT(modest.longest_wait / 1ms, 250);
}

TEST_F(Backlogs, AStallDoesNotMakeItForgetThePrice) {
  const Client& modest = add(kModest);
  add(kCostly);
  run_for(3s);
  for (Callback& callback : callbacks) {
    callback.ended += 2s;
    callback.released = Time::max();
  }
  guest_free += 2s;
  run_for(2500ms);
  run_for(5s);
  EXPECT_LT(modest.longest_wait / 1ms, 250);
}

TEST_F(Backlogs, CheapInputIsNotTakenForItsCostlyNeighbours) {
  const Client& large = add({2, 30'000, 100us});
  const Client& busy = add({5000, 160, 5us});
  run_for(1s);
  add(kCostly, 10);
  run_for(15s);
  EXPECT_GT(run_for(20s), 0.98);
  EXPECT_LT(large.longest_wait / 1ms, 1500);  // each is sampled, in several round trips
  EXPECT_LT(busy.longest_wait / 1ms, 500);
}

TEST_F(Backlogs, ManyThatEachSendALittleTooMuchShareEvenly) {
  const Client& modest = add({10, 2, 300us});
  add({60, 2, 300us}, 100);
  run_for(3s);
  EXPECT_GT(run_for(20s), 0.98);
  EXPECT_LT(modest.longest_wait / 1ms, 500);
  for (size_t index = 1; index < clients.size(); ++index) EXPECT_NEAR(clients[index].answered, 760, 100);
}

TEST_F(Backlogs, LongEpochsBehindAFullLinkSilenceNobodyForASecond) {
  epoch = 125ms;
  add({250, 20, 5ms}, 4);
  run_for(5s);
  EXPECT_GT(run_for(30s), 0.98);
  for (const Client& client : clients) EXPECT_LT(client.longest_silence / 1ms, 1000);
}

TEST_F(Backlogs, AmongManyTheyBlurPricesAndStillStarveNobody) {
  epoch = 60ms;
  add({70, 2, 1500us}, 100);
  run_for(5s);
  EXPECT_GT(run_for(30s), 0.98);
  for (const Client& client : clients) EXPECT_LT(client.longest_silence / 1ms, 2000);
}

TEST_F(Backlogs, TheBacklogIsServedOnceTheLoadFalls) {
  Client& costly = add({6000, 2, 300us});
  run_for(5s);
  costly.habit.rate = 0.001;
  run_for(4500ms);
  EXPECT_EQ(costly.answered, static_cast<uint64_t>(costly.sent));
}

TEST_F(Backlogs, FarReplicasLeaveTheGuestNoIdleTime) {
  latency = 150ms;
  add(kModest);
  run_for(3s);
  add(kCostly);
  run_for(3s);
  EXPECT_GT(run_for(10s), 0.95);
}

TEST_F(Backlogs, ADiskThatTurnsSlowStarvesNoOrdinaryLoad) {
  add({125, 160, 10us}, 200);
  run_for(1s);
  flush = latency = 300ms;
  run_for(20s);
  for (const Client& client : clients) EXPECT_LT(client.longest_wait / 1ms, 1500);
}

TEST_F(Backlogs, Bug7503ABacklogThatReachesASuccessorLateIsNotBehindAllOfAnEarlierOne) {
  constexpr Habit kWritesMuch{250, 20, 5ms};
  epoch = 125ms;
  group.inherit_pace(6000);
  Client& early = add(kWritesMuch);
  early.connection.expect_backlog();
  early.sent = 600;
  run_for(900ms);
  Client& late = add(kWritesMuch);
  late.connection.expect_backlog();
  late.sent = 600;
  run_for(500ms);
  EXPECT_GT(late.answered, 0);
}

TEST_F(Backlogs, AnOrdinaryBacklogEntersASuccessorAtOnce) {
  group.inherit_pace(4e6);
  add({125, 160, 10us}, 200);
  for (Client& client : clients) {
    client.connection.expect_backlog();
    client.sent = 100;
  }
  run_for(1ms);
  for (const Client& client : clients) EXPECT_EQ(client.fed_bytes, 100 * 160);
}

TEST_F(Backlogs, ALargeRequestIsCutOnlyByItsWindow) {
  const Client& large = add({2, 30'000, 100us});
  run_for(5100ms);
  EXPECT_EQ(large.answered, 10);
  EXPECT_LE(large.pieces, 12 * large.answered);
}

TEST_F(Backlogs, AStallLeavesNoTrace) {
  add({125, 160, 10us}, 200);
  run_for(1s);
  guest_free = now + 1s;
  run_for(1400ms);
  run_for(1s);
  for (const Client& client : clients) EXPECT_LT(client.longest_wait / 1ms, 10);
}

TEST_F(Backlogs, AllConnectionsTogetherHoldABoundedAmount) {
  add({1e8, 2, 300us}, 2000);
  run_for(100ms);
  size_t held = 0;
  for (const Client& client : clients) held += client.connection.held_bytes();
  EXPECT_LE(held, 16 * kMiB + clients.size() * kKiB);
  callbacks.clear();
  line.clear();
  clients.clear();
  EXPECT_EQ(add(kModest).connection.input_room(), kMaxEventData);
}

}  // namespace
}  // namespace ccr::protocol
