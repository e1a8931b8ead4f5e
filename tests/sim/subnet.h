// The clients of a workload's address, and the Ethernet that they share with the hosts. No cut between hosts
// touches it, so a deposed primary still reaches them. Each packet that leaves a host is held against what
// has been released, and each client checks every reply.
#pragma once

#include <list>

#include "tests/sim/address.h"
#include "tests/sim/toy_guest.h"
#include "tests/tcp/observer.h"

namespace ccr::sim {

class Subnet {
 public:
  static constexpr uint16_t kPort = 9000;
  static AddressStream::Peer peer_of(ConnectionId dial);

  explicit Subnet(Cluster& cluster);

  void send_request(Request::Effect effect = Request::Effect::kNone);
  bool all_answered() const;

  bool loses_dismissals = false;

  // For the hosts.
  bool join(Address& owner);  // false while another on its machine has the address
  void leave(Address& owner) { std::erase(owners_, &owner); }
  void claim(const Machine& machine);
  void dismiss(const Tenure& predecessor, Address& successor);
  void send_to_client(const tcp::Packet& packet, uint64_t generation);
  void on_entry(const Position& position, const Streams& streams);  // and what a primary has after it
  void on_release(const Position& position);

 private:
  struct Client {
    tcp::Tuple tuple;
    std::optional<tcp::ModelTcp> tcp{};
    uint64_t sent = 0;
    uint64_t answered = 0;
    std::deque<Time> waiting_since{};
    Step last_step = 0;
    Time reads_from{};
    bool is_closing = false;
    bool is_poisoned = false;
  };

  Client& add(const tcp::Tuple& tuple);
  void keep_trading();
  void keep_asking();
  void transmit(const Action& arrive);
  void send_to_address(const tcp::Packet& packet);
  void receive(const tcp::Packet& packet);
  void refuse(const tcp::Segment& segment);
  void read(Client& client);
  void check_end(const Client& client);
  void tend();

  Cluster& cluster_;
  World& world_;
  std::list<Client> clients_;
  uint16_t last_port_ = 0;
  std::map<uint16_t, uint16_t> dialled_from_;  // by the peer's port
  Time alarm_ = Time::max();
  std::vector<Address*> owners_;
  std::map<std::string, std::pair<const Machine*, std::shared_ptr<FilterState>>> filters_;  // by its name
  const Machine* neighbour_ = nullptr;  // to which the clients send

  std::map<std::pair<Index, uint64_t>, Stream> unreleased_;  // by index and checksum
  uint64_t output_released_ = 0;
  std::set<std::pair<tcp::Tuple, uint64_t>> greeted_;  // and in which generation
  tcp::Observer wire_;
};

}  // namespace ccr::sim
