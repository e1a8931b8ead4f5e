// Carries the protocol's messages over links: the protocol::Network of one copy, or of one gateway's stream.
// It belongs to its Loop's thread. Handlers run inside Loop::run_once() only.
#pragma once

#include <map>

#include "net/link.h"
#include "peers/beats.h"
#include "peers/local_network.h"
#include "peers/redial.h"
#include "protocol/messages.h"

namespace ccr::peers {

using protocol::Lane;
using protocol::PeerId;

class Prober;

// What a dialer says in its link's hello. A host that lacks the copy refuses the link, which tells the dialer
// that the copy is gone.
struct Greeting {
  static constexpr std::string_view kPurpose = "peer";

  PeerId from = 0;
  protocol::CopyId to = 0;
  Lane lane = Lane::kData;
  std::optional<protocol::WorkloadId> workload;  // if the host lacks `to`, any copy of this will do

  nlohmann::json to_json() const;
  static Greeting from_json(const nlohmann::json& hello);  // throws nlohmann::json::exception
};

class Peers final : public protocol::Network {
 public:
  struct Handlers {
    // `frame_bytes` is 0 if it came from this process.
    std::function<void(PeerId from, Lane, const protocol::Message&, size_t frame_bytes)> on_message;
    std::function<void(PeerId peer, Lane, protocol::Loss)> on_lost;
  };

  // Only a gateway gives `workload`, which it names on protocol::kInquiryLane. A copy must learn that its
  // peer is gone. Without a prober, every path counts as clear.
  Peers(net::Loop& loop, const net::Security& security, PeerId self, Handlers handlers,
        Prober* prober = nullptr, std::optional<protocol::WorkloadId> workload = {});

  // From now on it reaches the other copies at its host's address without a socket.
  void join(LocalNetwork& network, const std::string& own_address);
  void use(Beats* beats) { beats_ = beats; }  // without them, nothing rests
  void expect_turn_by(Time due) {             // of this thread, or else the beats name it as stuck
    if (sleeper_) sleeper_->due.store(due, std::memory_order_relaxed);
  }
  void accept(const Greeting& greeting, net::Incoming incoming);  // replaces that lane's link
  void change_id(PeerId self);                                    // drops every link
  uint64_t sent_bytes(PeerId peer) const;                         // over sockets, since it was connected

  uint64_t arrived_packets(PeerId peer) const override;
  uint64_t arrived_bytes(PeerId peer, Lane lane) const override;
  uint64_t early_packets(PeerId peer) const;  // grows when the lane for entries loses a packet
  protocol::PathState path_to(PeerId peer) override;
  bool vouches_for(PeerId peer) override;
  void connect(const protocol::Member& member) override;
  void disconnect(PeerId peer) override;
  void send(PeerId to, Lane lane, const protocol::Message& message) override;

 private:
  struct Line {
    net::Link link;  // one or the other
    LocalLink local;
    Redial redial;
    bool was_accepted = false;
    bool was_refused = false;  // its last dial
  };
  struct Peer {
    std::optional<net::Address> address;  // none for a peer that only dials in
    std::map<Lane, Line> lines;
    uint64_t earlier_sent_bytes = 0;
  };

  void dial(PeerId to, Lane lane, const net::Address& address, Line& line);
  void use_local_link(PeerId peer, Lane lane, LocalLink link);
  net::Link::Handlers handlers_for(PeerId peer, Lane lane);
  void note_dial(PeerId peer, Lane lane, bool was_refused);
  void log_end(PeerId peer, const net::Closed& closed);
  void lose(PeerId peer, Lane lane, protocol::Loss loss);

  net::Loop& loop_;
  const net::Security& security_;
  PeerId self_;
  Handlers handlers_;
  Prober* const prober_;
  const std::optional<protocol::WorkloadId> workload_;
  Beats* beats_ = nullptr;
  std::shared_ptr<Beats::Sleeper> sleeper_;
  LocalNetwork* local_network_ = nullptr;
  std::optional<net::Address> own_address_;
  LocalNetwork::Listener listener_;
  std::map<PeerId, Peer> peers_;
  Bytes scratch_;
  Time next_warning_{};
};

}  // namespace ccr::peers
