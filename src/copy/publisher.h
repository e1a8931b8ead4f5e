// Sends a workload's released datagrams to the destinations of --publish, each of which has a queue of its
// own. The guest is not trusted, so this is the check that counts.
//
// What waits outlasts its term if the next one is on this host: after a crash, or with an heir, whose thread
// then shares this. So any thread may call. Every datagram that it drops is counted in a note.
#pragma once

#include <map>
#include <mutex>

#include "base/fd.h"
#include "net/socket.h"
#include "protocol/streams/datagrams.h"

namespace ccr::copy {

class Publisher {
 public:
  using Note = std::function<void(const std::string&)>;

  // Whether no other primary has come between. If one has, the datagrams that wait are older than its.
  bool begin_term(protocol::Term term);
  // Takes those of the epochs that have ended, and sends what it may. Returns when to call again.
  Time send(protocol::Term term, protocol::Datagrams& datagrams, const std::vector<std::string>& listed,
            const Note& note);
  void on_term_elsewhere(protocol::Term term, const Note& note);
  void give_up(const Note& note);  // no primary will follow here

  // The bytes that wait here, or 0 if only the kernel has some. A destination that takes none is left out.
  std::optional<uint64_t> backlog(Time now);

 private:
  using Waiting = protocol::Datagrams::Waiting;
  struct Destination {
    std::deque<std::shared_ptr<const Waiting>> queue;
    uint64_t bytes = 0;
    net::SocketAddress address;
    Fd socket;
    int hops = -1;
    Time last_sent{};
    std::optional<Time> full_since;  // its socket
  };
  struct Drops {
    uint64_t unreported = 0;
    Time next_report{};
  };

  void follow_list(const std::vector<std::string>& listed);
  void enqueue(Waiting taken);
  void pop(Destination& from);
  Time serve(const std::string& name, Destination& to, const protocol::Datagrams::Licence& licence);
  static Result<> prepare(const std::string& name, Destination& to, int hops);
  void drop_all();
  void count_drops(const std::string& cause, uint64_t count);
  Time report_drops(const Note& note, Time now);

  std::mutex mutex_;
  protocol::Term term_ = 0;
  std::vector<std::string> listed_;
  std::map<std::string, Destination, std::less<>> destinations_;
  uint64_t bytes_ = 0;                  // a datagram for several destinations is kept once
  std::map<std::string, Drops> drops_;  // by their cause
};

}  // namespace ccr::copy
