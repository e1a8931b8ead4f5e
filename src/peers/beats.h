// The beats between this process and the hosts on which its resting copies or streams rely (Q2): one link to
// each, whatever the number of workloads. Its thread wakes once in a beat, for all links. Any thread may
// call.
#pragma once

#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "net/link.h"
#include "protocol/liveness/beat_count.h"
#include "protocol/messages.h"

namespace ccr::peers {

inline constexpr std::string_view kBeatsPurpose = "beats";

// The only frame on such a link, both ways: a byte for the flag, and then each id in 8 little-endian bytes.
struct Beat {
  bool hears = false;                // the other end's beats
  std::set<protocol::PeerId> stuck;  // copies whose threads are overdue

  Bytes encode() const;
  static std::optional<Beat> decode(ByteView frame);
  bool operator==(const Beat&) const = default;
};

class Beats {
 public:
  // The thread of a copy or a stream.
  struct Sleeper {
    protocol::PeerId id = 0;
    net::Mailbox mailbox;
    std::optional<net::Address> host{};   // none for a stream
    std::atomic<Time> due = Time::max();  // of its next turn, or the start of this one
  };

  // While this lasts, the thread also calls `tick` after each beat, or with no links once in `interval`. So
  // an idle process has one timer. `tick` must not block.
  class SharedTick {
   public:
    SharedTick(Beats& beats, Duration interval, std::function<void()> tick);
    SharedTick(const SharedTick&) = delete;
    ~SharedTick();

   private:
    Beats& beats_;
  };

  explicit Beats(net::Security security);

  // As Network::vouches_for. The beats go on while somebody asks every few seconds. If `copy` dials the
  // asker, then its host dials for the beats too, and no second link is needed.
  bool vouch_for(const net::Address& host, protocol::PeerId copy, bool copy_dials,
                 const std::shared_ptr<Sleeper>& asker);
  void accept(const nlohmann::json& hello, net::Incoming incoming);  // throws nlohmann::json::exception

 private:
  struct Reliance {
    std::weak_ptr<Sleeper> sleeper;
    Time asked{};
    bool holds = false;
    bool needs_dial = true;
  };
  struct Interest {
    std::optional<std::set<protocol::PeerId>> stuck;  // nothing, unless beats pass both ways
    std::map<std::pair<protocol::PeerId, const Sleeper*>, Reliance> reliances;

    bool covers(protocol::PeerId copy) const { return stuck && !stuck->contains(copy); }
  };
  struct Line {
    net::Link link;
    protocol::BeatCount count;
    std::set<protocol::PeerId> stuck;
    Time next_dial{};
    std::optional<net::Address> dialer{};  // if that is a host
  };

  void run(const std::stop_token& stop);
  Time share_tick();  // returns when the next is due
  void await_turn(Time due, const std::stop_token& stop);
  std::set<protocol::PeerId> follow_interests(Time now);  // returns this process's stuck copies
  void send_all(const std::set<protocol::PeerId>& stuck, Time now);
  const Line* mutual_line(const net::Address& host) const;
  void publish();
  static net::Link::Handlers handlers_for(Line& line);

  const net::Security security_;
  std::mutex tick_mutex_;
  std::function<void()> tick_;
  Duration tick_interval_{};
  std::mutex mutex_;
  std::map<net::Address, Interest> interests_;  // the rest belongs to the thread
  net::Loop loop_;
  std::string own_address_;
  std::map<net::Address, Line> dialed_;
  std::list<Line> accepted_;
  protocol::BeatDelays delays_;
  std::jthread thread_;
};

}  // namespace ccr::peers
