// A process's connections to etcd's members, and the thread that moves their requests along. It bounds the
// requests under way and the rate of dials, whatever its callers do: see
// journal/bugs/bug-291-etcd-retry-storm.md.
//
// Ending an HTTP/1.1 request closes its connection, and the next one costs etcd a TLS handshake. So a request
// that has been sent goes on when its caller has left.
//
// A stalled member's kernel takes every request, and the member meets those of all processes at once when it
// returns. So one that has fallen silent gets only swaps, a probe now and then, and one request for each late
// answer, until it answers in time. Any thread may call.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "directory/backoff.h"
#include "directory/http.h"

namespace ccr::directory {

// Each has its own bound at each member, so none waits for another's answers. The earlier dials first.
enum class Traffic : uint8_t { kLease, kSwap, kLookup, kWriteTest, kRoutineRead, kOther };

class ConnectionPool {
 public:
  // The tries of one call. One thread uses it.
  class Call {
   public:
    Call(ConnectionPool& pool, Traffic traffic) : pool_(pool), traffic_(traffic) {}
    Call(const Call&) = delete;
    ~Call() { abandon_all(); }

    // Does nothing while an earlier try still waits for its turn at that member.
    void post(size_t member, std::string url, std::string body, size_t tag);
    std::optional<HttpReply> wait(Time deadline);
    void abandon_all();

   private:
    friend class ConnectionPool;
    ConnectionPool& pool_;
    const Traffic traffic_;
    std::deque<HttpReply> replies_;
    std::condition_variable replied_;
  };

  static Result<std::unique_ptr<ConnectionPool>> start(const Config& config);

  bool is_failing(size_t member);  // its last connection was refused or broke, so the next may have to wait
  // Grows before any caller gets a reply that came over a new connection.
  uint64_t connections_opened() const { return connections_opened_; }

 private:
  struct Request {
    Call* call;  // null once that has ended
    Traffic traffic;
    size_t member;
    size_t tag;
    std::string url;
    std::string body;
    bool is_repeat = false;  // its call has another try under way at this member
    bool dials = false;
    bool is_sent = false;
    bool is_probe = false;
    bool is_spoiled = false;  // it goes on only for its connection
    Time started{};
  };
  struct Member {
    size_t idle = 0;  // connections, as far as is known
    uint64_t unreported_connections = 0;
    Backoff unfinished_dials;
    Backoff failed_dials;
    Time rests_until{};                      // after a handshake
    std::optional<Time> unanswered_since{};  // the first request after its last timely answer
    size_t late_answers = 0;                 // that no request has followed yet
    std::map<Traffic, Time> next_probes{};   // each also holds back all less urgent traffic
    std::map<Traffic, Backoff> replacements{};
    std::map<Traffic, size_t> under_way{};
  };
  using Running = std::map<size_t, Request>;  // by the session's tags, so the oldest is first

  explicit ConnectionPool(Config config);
  void run(const std::stop_token& stop);
  Time review_unsent(Time now);
  void note_sent(Request& request, Time now);
  Time start_waiting(Time now);
  Time next_probe(const Request& request, Time now) const;
  Time make_room_for(const Request& request, Time now);
  void send(Request request, Time now);
  void finish(HttpReply reply, Time now);
  Running::iterator end(Running::iterator request);
  static void deliver(const Request& request, HttpReply reply);

  const Config config_;
  const Backoff::Pace silence_;
  std::atomic<uint64_t> connections_opened_ = 0;
  HttpSession session_{config_};  // the thread's own, but for wake()

  std::mutex mutex_;
  std::vector<Member> members_;
  std::list<Request> waiting_;  // at most one for each caller and member
  Running running_;
  size_t requests_ = 0;
  std::jthread thread_;
};

}  // namespace ccr::directory
