// A gateway's end of one workload's streams (R6, R7): it keeps input until it is released, finds the primary,
// and takes each byte of output once, from the highest term only. No I/O; one thread.
//
// A record in etcd may never be sealed, may be beaten, and may go back. So it only says where to ask. Terms
// and generations come from the records that copies send.
//
// The owner pushes clients' events, passes on what its links and etcd report, and calls tick after each batch
// of those and again by the time that tick returns. peers::Peers is the Network that runs on sockets.
#pragma once

#include <set>

#include "protocol/liveness/reach_check.h"
#include "protocol/messages.h"
#include "protocol/streams/input_stream.h"
#include "protocol/streams/streams.h"
#include "protocol/streams/trickle.h"

namespace ccr::protocol {

// A gateway's link on this lane leads to a host, more than to a copy: if the copy that it dials is not there,
// any other copy of the workload takes the link. Only records cross it.
inline constexpr Lane kInquiryLane = Lane::kProbe;

// No call may call back into the stream.
class GatewayEnvironment {
 public:
  virtual ~GatewayEnvironment() = default;
  // Released output, without its slot, and with multicasts expanded. The connection may be gone by now.
  virtual void deliver(const Event& event) = 0;
  // Drop every client now, and push nothing more about them. The links that follow must carry `new_id`.
  virtual void reset(GatewayId new_id, const std::string& reason) = 0;
  virtual void recheck_etcd() = 0;  // soon, since the watch may have missed a record; does not block
  // Soon reads etcd, and swaps in that record if it overrules(), or any objection() that it raises. Does not
  // block.
  virtual void object(const Record& /*known*/) {}
  virtual void accepted(Term term, const Member& primary) = 0;  // its output is taken from now on
  virtual uint64_t random_id() = 0;
  virtual std::string gateway_name() const { return {}; }  // for people to read
};

class GatewayStream final : public InputStream {
 public:
  // What another process needs to go on with the stream. To the primary that is just a new link.
  struct Saved {
    static Saved fresh(GatewayId id, Record listed);

    GatewayId id = 0;
    Record record;  // with version 0, no copy has sent it, and it only says where to ask
    uint64_t progress = 0;
    Term progress_term = 0;
    ConnectionId next_connection = 1;
    uint64_t output_received = 0;
    uint64_t input_begin = 0;
    std::vector<Blob> input{};
  };

  // `id` is random, and new at each start.
  GatewayStream(GatewayEnvironment& environment, Network& network, GatewayId id, const Record& listed,
                Time now);
  GatewayStream(GatewayEnvironment& environment, Network& network, const Saved& saved, Time now);
  Saved save();

  ConnectionId open(const Arrival& arrival = {});
  void push(const Event& event) override;
  void set_draining(bool draining) { is_draining_ = draining; }

  void on_message(PeerId from, const Message& message, Time now);
  void on_link_lost(PeerId peer, Lane lane, Loss loss);
  void on_listed(const Record& listed, Time now);  // what etcd holds now, even if that is older
  Time tick(Time now);

  const Record& record() const override { return record_; }
  bool connected() const { return connected_; }
  // A path that loses only large packets carries each new link's Hello and Welcome, and then nothing more.
  bool reaches_primary() const {
    return connected_ && input_.begin() >= proof_.input_released && heard_ >= proof_.heard;
  }
  bool hears_standby() const { return standby_check_.target() != 0 && !standby_check_.is_waiting(); }
  bool misses_standby() const { return standby_check_.unreachable() != 0; }
  uint64_t input_released() const override { return input_.begin(); }
  uint64_t input_end() const override { return input_.end() + batch_.size(); }
  uint64_t others_progress() const override { return others_progress_; }

 private:
  enum class RestState : uint8_t { kAwake, kOffered, kAsleep };
  struct Proof {  // that a link must give, if the one before it carried nothing
    uint64_t input_released = 0;
    Time heard = Time::min();
  };

  bool may_rest();
  bool offer_rest();
  void end_rest();
  bool keeps_resting(Time now);
  void on_roster(const Record& record, Time now);
  void on_welcome(PeerId from, const Welcome& welcome, Time now);
  Proof proof_for(const Welcome& welcome, Time now) const;
  void on_output(const Output& output, Time now);
  void start_over(const std::string& reason, Time now);
  void seal_batch();
  void send_input(Time now);
  void on_served(Time now);
  bool has_lead() const;
  const Record& last_sealed() const;
  bool is_etcd_behind() const;
  void greet(const Member& copy);
  void search(Time now);
  void follow_lead(Time now);
  void complain(Time now);
  void leave_bystanders(Time now);
  void veto(Time now);
  void report_silence(Time now);
  void inquire(Time now);
  void tell_deposed(Time now);
  void forget_deposed();
  void disconnect_unnamed(const Record& old);
  std::vector<Member> copies(const Record& sealed) const;
  std::vector<Member> bystanders() const;

  GatewayEnvironment& environment_;
  Network& network_;
  GatewayId id_;
  Record record_;
  Term term_ = 0;                             // the highest that a copy has shown in this generation
  Record listed_;                             // in etcd
  Record last_sealed_in_etcd_{.version = 0};  // without notaries a swap seals it; only for a veto
  Time listed_at_;
  bool etcd_went_back_ = false;  // or its news was late
  uint64_t progress_ = 0;
  Term progress_term_ = 0;
  uint64_t others_progress_ = 0;
  ConnectionId next_connection_ = 1;

  Bytes batch_;
  StreamBuffer input_;
  uint64_t input_sent_ = 0;
  uint64_t output_received_ = 0;
  uint64_t output_confirmed_ = 0;

  ReachCheck standby_check_{Role::kStandby, {Lane::kGateway}};
  bool missed_standby_ = false;  // as the primary was last told

  RestState rest_ = RestState::kAwake;
  std::optional<uint64_t> traffic_at_keepalive_;  // in bytes, both ways; nothing once the stream is disturbed

  bool is_draining_ = false;
  bool connected_ = false;
  bool link_holds_ = false;        // since the last Welcome, so a Hello will arrive, however late
  bool confirms_at_once_ = false;  // the first output after a Welcome, which a restarted primary may await
  PeerId primary_ = 0;             // the copy that welcomed this gateway last
  Time heard_;
  Welcome last_welcome_;
  Time welcomed_{};
  Proof proof_;
  Trickle trickle_;
  std::optional<Member> deposed_;  // a primary that may not know of its successor, which has yet to answer
  Time next_notice_{};
  Time waiting_since_;           // the later of heard_ and the arrival of the oldest unreleased input
  Time served_;                  // when input was last released, or none waited
  bool has_complained_ = false;  // to the bystanders, so it has links to them
  Time sent_{};
  Time next_hello_{};
  Time next_complaint_{};
  std::pair<Term, Time> complained_of_;  // term_ and heard_, at the last
  std::set<CopyId> gone_;                // as their hosts have said since the last inquiry
  Time next_inquiry_{};
  Time next_recheck_{};
  Time next_lead_hello_{};
  Time lead_since_;  // or the last service since
  Time next_veto_{};
};

}  // namespace ccr::protocol
