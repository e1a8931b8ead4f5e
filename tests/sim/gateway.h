// The shipped protocol::GatewayStream, and clients that number their requests and check every reply.
#pragma once

#include "protocol/streams/gateway_stream.h"
#include "tests/sim/toy_guest.h"

namespace ccr::sim {

class Cluster;

class Gateway final : public Endpoint, private GatewayEnvironment {
 public:
  Gateway(Cluster& cluster, Machine& machine);

  void kill();
  void on_record(const Record& record) { stream_.on_listed(record, now()); }
  void send_request(Request::Effect effect = Request::Effect::kNone);
  void drain() { stream_.set_draining(true); }
  void hang_up();                    // as all its clients
  void send_burst(size_t requests);  // on a new connection
  bool all_answered() const;
  bool connected() const { return stream_.connected(); }
  bool takes(Term term) const { return stream_.record().term <= term; }  // its output, now or later
  bool has_had_output() const { return served_id_ == id(); }
  bool has_dialled() const;  // and that connection is open
  Step last_answer() const { return last_answer_; }
  uint64_t answers() const { return answers_; }
  uint64_t broken() const { return broken_; }  // connections that the primary has reset
  uint64_t repeated_outputs() const { return repeated_outputs_; }

 private:
  struct Client {
    uint64_t sent = 0;
    uint64_t answered = 0;
    std::deque<Time> waiting_since;
    bool closing = false;
    bool poisoned = false;
  };

  Time step(Time now) override;
  void on_message(PeerId from, Lane lane, const Message& message) override;
  void on_link_lost(PeerId peer, Lane lane, Loss loss) override { stream_.on_link_lost(peer, lane, loss); }
  bool takes_any_copy(Lane lane) const override { return lane == kInquiryLane; }
  void remember(const Record& served);
  void keep_trading();
  void dial(const Event& event);

  // protocol::GatewayEnvironment
  void deliver(const Event& event) override;
  void reset(GatewayId new_id, const std::string& reason) override;
  void recheck_etcd() override;
  void object(const Record& known) override;
  void accepted(Term term, const Member& primary) override;
  uint64_t random_id() override;

  Cluster& cluster_;
  GatewayStream stream_;
  std::map<ConnectionId, Client> clients_;
  bool is_rechecking_ = false;
  GatewayId served_id_ = 0;  // its id at the last output
  Step last_answer_ = 0;
  uint64_t answers_ = 0;
  uint64_t broken_ = 0;
  uint64_t output_end_ = 0;
  uint64_t repeated_outputs_ = 0;
  Term output_term_ = 0;  // of the message being handled
};

}  // namespace ccr::sim
