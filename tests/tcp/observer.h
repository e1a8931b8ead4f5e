// Stands outside all hosts. It knows what has been released, and judges each packet that leaves one.
#pragma once

#include "tests/tcp/model_tcp.h"
#include "tests/tcp/stand_in.h"

namespace ccr::protocol::tcp {

class Observer {
 public:
  void on_released(const TestEntry& entry);               // each once, in the log's order
  void on_released(const Table& table, ByteView output);  // or what some of them have led to
  void go_back_to(const Table& table) { table_ = table; }
  void on_syn(const Segment& syn) { peers_first_[syn.tuple] = syn.header.seq; }
  Result<> judge(const Segment& leaving) const;

  uint64_t consumed(const Tuple& tuple) const;

 private:
  struct Known {  // it stays when its record is forgotten
    Handshake handshake;
    Status status;
    uint64_t consumed = 0;
    uint64_t received = 0;
    uint64_t output = 0;
    bool has_finished = false;  // the guest
  };
  static bool allows(const Known& known, const Header& header);

  Table table_;
  std::map<ConnectionId, Known> known_;
  std::multimap<Tuple, const Known*> by_tuple_;
  std::map<Tuple, uint32_t> peers_first_;
};

}  // namespace ccr::protocol::tcp
