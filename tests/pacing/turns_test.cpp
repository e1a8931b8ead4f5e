#include "pacing/turns.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ccr::pacing {
namespace {

// Clients of a guest that answers all input in one round trip of a millisecond.
class TurnsTest : public testing::Test {
 protected:
  struct Client {
    size_t waiting = 0;
    size_t output_per_byte = 1;
    size_t unread = 0;
    Time last_read{};
    bool is_whole = false;
    size_t passed = 0;
    Ration ration{};

    void send(size_t bytes, Time at) {
      waiting = bytes;
      is_whole = true;
      ration.on_burst(bytes, at);
    }
  };

  // Returns the round's output.
  size_t run_round() {
    now += 1ms;
    size_t output = 0;
    ++first;
    for (size_t turn = 0; turn < clients.size(); ++turn) {
      const size_t index = (first + turn) % clients.size();
      Client& client = clients[index];
      if (client.waiting == 0) continue;
      const size_t granted =
          turns.grant({index + 1, client.waiting, client.is_whole, client.unread, false, client.last_read},
                      client.ration, offset, now);
      if (granted == 0) continue;
      client.ration.on_passed(granted, offset += granted);
      client.ration.on_output(granted * client.output_per_byte);
      client.is_whole = false;
      client.waiting -= granted;
      client.passed += granted;
      output += granted * client.output_per_byte;
    }
    turns.on_answered(offset);
    for (Client& client : clients) client.ration.on_answered(offset);
    return output;
  }

  size_t rounds_to_pass(size_t bytes) {
    size_t rounds = 0;
    for (clients[0].send(bytes, now); clients[0].waiting > 0; ++rounds) run_round();
    return rounds;
  }

  Turns turns{0ms};
  std::vector<Client> clients{1};
  Time now = Time(1h);
  uint64_t offset = 0;
  size_t first = 0;
};

TEST_F(TurnsTest, APipelineSoonPassesWholeAndMayThenQuadruple) {
  EXPECT_LE(rounds_to_pass(20'000), 6);
  EXPECT_EQ(rounds_to_pass(20'000), 1);
  EXPECT_EQ(rounds_to_pass(20'000), 1);
  EXPECT_EQ(rounds_to_pass(80'000), 1);
}

TEST_F(TurnsTest, ALongRequestNeedsFewRoundsForItsSize) {
  clients[0].output_per_byte = 0;
  EXPECT_LE(rounds_to_pass(64 * kKiB), 16);
  EXPECT_LE(rounds_to_pass(64 * kMiB), 80);
}

TEST_F(TurnsTest, ANewConnectionsUsualRequestIsNotSplit) { EXPECT_EQ(rounds_to_pass(4000), 1); }

TEST_F(TurnsTest, AShortRequestIsNeverSplitWhateverItCosts) {
  clients[0].output_per_byte = 100'000;
  for (int count = 0; count < 5; ++count) EXPECT_EQ(rounds_to_pass(500), 1);
}

TEST_F(TurnsTest, ACostlyBurstIsSampledAlsoOnAWellKnownConnection) {
  for (int count = 0; count < 1000; ++count) ASSERT_EQ(rounds_to_pass(200), 1);
  clients[0].output_per_byte = 3000;
  clients[0].send(64 * kKiB, now);
  turns.on_other_traffic(now);
  for (int count = 0; count < 100; ++count) EXPECT_LT(run_round(), 200 * kKiB);
}

TEST_F(TurnsTest, AFlowThatQuadruplesAndIsReadLatePassesWhole) {
  for (int count = 0; count < 1000; ++count) ASSERT_EQ(rounds_to_pass(300), 1);
  now += 30ms;
  EXPECT_EQ(rounds_to_pass(4 * 30 * 300), 1);
}

TEST_F(TurnsTest, ACostlyBurstAfterAShortPauseInAThinFlowIsSampled) {
  for (int count = 0; count < 1000; ++count) ASSERT_EQ(rounds_to_pass(100), 1);
  now += 30ms;
  clients[0].output_per_byte = 3000;
  clients[0].send(64 * kKiB, now);
  EXPECT_LT(run_round(), 200 * kKiB);
}

TEST_F(TurnsTest, AClientDoesNotGiveWayToItself) {
  for (int count = 0; count < 100; ++count) rounds_to_pass(200);
  clients[0].output_per_byte = 3000;
  clients[0].send(64 * kKiB, now);
  run_round();
  EXPECT_NEAR(run_round(), kMiB, 32 * kKiB);
}

TEST_F(TurnsTest, ALargeWindowIsNotTrustedAfterARest) {
  for (int count = 0; count < 10; ++count) rounds_to_pass(64 * kKiB);
  EXPECT_EQ(rounds_to_pass(64 * kKiB), 1);
  now += 100ms;
  clients[0].output_per_byte = 3000;
  clients[0].send(64 * kKiB, now);
  EXPECT_LT(run_round(), 200 * kKiB);
}

TEST_F(TurnsTest, CostlyClientsShareShortTurnsBesideOthersAndLongOnesAlone) {
  clients.resize(20);
  for (Client& client : clients) {
    client.output_per_byte = 3000;
    client.send(kMiB, now);
  }
  run_round();
  for (int count = 0; count < 200; ++count) {
    turns.on_other_traffic(now);
    EXPECT_NEAR(run_round(), 128 * kKiB, 8 * kKiB);
  }
  for (const Client& client : clients) EXPECT_EQ(client.passed, clients[0].passed);
  now += 1s;
  for (int count = 0; count < 200; ++count) EXPECT_NEAR(run_round(), 2 * kMiB, 64 * kKiB);
}

TEST_F(TurnsTest, ClientsThatAreBehindWaitAndThoseThatStopReadingGoOneByOne) {
  clients.resize(3);
  for (Client& client : clients) {
    client.output_per_byte = 3000;
    client.send(kMiB, now);
  }
  run_round();
  for (Client& client : clients) {
    client.unread = Turns::kBehindBytes;
    client.last_read = now;
    client.passed = 0;
  }
  EXPECT_EQ(run_round(), 0);
  now += Turns::kDeafAfter;
  for (int count = 0; count < 300; ++count) EXPECT_GT(run_round(), 0);
  EXPECT_EQ(std::ranges::count(clients, 0, &Client::passed), 2);
}

// Four sessions that each send a short request every 25 ms, to a guest that needs `work` for each. It answers
// a piece of input only as a whole, as ccr does.
class Backlog : public testing::TestWithParam<Duration> {
 protected:
  static constexpr size_t kRequestBytes = 20;

  struct Session {
    size_t unread = 0;
    size_t held = 0;
    size_t taken = 0;  // by the guest
    Time heard{};
    Ration ration{};
  };
  struct Piece {
    Session* session;
    size_t bytes;
    uint64_t end_offset;
    Time answered_at;
  };

  void pass(Session& session) {
    session.ration.on_answered(answered);
    const bool is_whole = session.held == 0 && session.unread > 0;
    if (is_whole) session.ration.on_burst(session.held = std::exchange(session.unread, 0), now);
    if (session.held == 0) return;
    const size_t bytes = turns.grant({1, session.held, is_whole}, session.ration, offset, now);
    if (bytes == 0) return;
    session.held -= bytes;
    session.ration.on_passed(bytes, offset += bytes);
    const Time begins = stream.empty() ? now : stream.back().answered_at;
    stream.push_back({&session, bytes, offset, begins + GetParam() * bytes / kRequestBytes});
  }

  void answer() {
    for (; !stream.empty() && stream.front().answered_at <= now; stream.pop_front()) {
      Session& session = *stream.front().session;
      const size_t before = std::exchange(session.taken, session.taken + stream.front().bytes);
      const size_t replies = session.taken / kRequestBytes - before / kRequestBytes;
      session.ration.on_output(replies * 130);
      if (replies > 0) session.heard = now;
      turns.on_answered(answered = stream.front().end_offset);
    }
  }

  Turns turns{0ms};
  std::deque<Piece> stream;
  Time now = Time(1h);
  uint64_t offset = 0;
  uint64_t answered = 0;
};

TEST_P(Backlog, LeavesNoSessionSilentWhileOthersAreAnswered) {
  std::vector<Session> sessions(4, {.heard = now});
  Duration longest{};
  for (size_t tick = 0; tick < 30'000; ++tick, now += 1ms) {
    answer();
    for (size_t index = 0; index < sessions.size(); ++index) {
      if (tick % 25 == index * 6) sessions[index].unread += kRequestBytes;
      pass(sessions[index]);
      longest = std::max(longest, now - sessions[index].heard);
    }
  }
  // Each session's turn comes after four requests. Twice that allows for one at the window's edge.
  EXPECT_LE(longest / 1ms, 2 * 4 * GetParam() / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Overloads, Backlog, testing::Values(10ms, 20ms, 40ms));

// A matcher's sessions after an outage, each with a long backlog. They also hear of trades that others'
// orders cause, so a small sample of their input can look costly.
class Outage : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kRequestBytes = 160;
  static constexpr size_t kReportBytes = 220;
  static constexpr size_t kStreamBytes = 4 * kMiB;
  static constexpr size_t kReadBytes = 64 * kKiB;

  struct Session {
    size_t held = 0;
    size_t taken = 0;  // by the guest
    Time heard{};      // likewise
    Ration ration{};
  };

  // In the gateway's order: one that gets nothing waits for the next answer.
  void serve() {
    while (!line.empty() && offset - answered < kStreamBytes) {
      Session& session = *line.front();
      line.pop_front();
      session.ration.on_answered(answered);
      if (session.held == 0) session.ration.on_burst(session.held = kReadBytes, now);
      const size_t bytes = turns.grant({1, session.held}, session.ration, offset, now);
      (bytes == 0 ? awaiting_answer : line).push_back(&session);
      if (bytes == 0) continue;
      session.held -= bytes;
      session.ration.on_passed(bytes, offset += bytes);
      stream.emplace_back(&session, bytes);
    }
  }

  void answer() {
    const auto [session, bytes] = stream.front();
    stream.pop_front();
    const size_t before = std::exchange(session->taken, session->taken + bytes);
    for (size_t count = session->taken / kRequestBytes - before / kRequestBytes; count > 0; --count) {
      session->heard = now += 40us;
      session->ration.on_output(kReportBytes);
      if (random() % 4 == 0) sessions[random() % sessions.size()].ration.on_output(kReportBytes);
    }
    turns.on_answered(answered += bytes);
    line.insert(line.end(), awaiting_answer.begin(), awaiting_answer.end());
    awaiting_answer.clear();
  }

  std::mt19937_64 random{GetParam()};
  Time now = Time(1h);
  std::vector<Session> sessions{200, {.heard = now}};
  std::deque<Session*> line;
  std::deque<Session*> awaiting_answer;
  std::deque<std::pair<Session*, size_t>> stream;
  Turns turns{0ms};
  uint64_t offset = 0;
  uint64_t answered = 0;
};

TEST_P(Outage, TheGuestHearsEverySessionWithinAHeartbeatInterval) {
  for (Session& session : sessions) line.push_back(&session);
  Duration longest{};
  for (const Time end = now + 90s; now < end; answer()) {
    serve();
    longest = std::max(longest, now - std::ranges::min_element(sessions, {}, &Session::heard)->heard);
  }
  EXPECT_LT(longest / 1ms, 30'000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Outage, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace ccr::pacing
