// The role that keeps a copy for a primary: it stores and acknowledges entries (R1), and reconciles with each
// new primary (R5). A standby and a witness differ only in their Environment.
#pragma once

#include "protocol/liveness/reminders.h"
#include "protocol/replication/primary.h"
#include "protocol/timing.h"

namespace ccr::protocol {

class Replica {
 public:
  // With no holding it is empty, and waits for on_seeded. `answered` is when it may last have renewed a
  // lease.
  Replica(const Context& context, std::optional<Holding> holding, Term term, Time answered);

  void on_seeded(Checkpoint start);
  void on_record();
  void on_filled() { filled_ = true; }
  void on_stored(Ticket ticket);
  void on_stall(Duration stall);
  void on_stopgap_written(Term term, const Result<>& outcome, Time now);
  void fill_stopgap(Time now) { stopgap_.tick(*holding_, now); }  // though no primary asks for that
  Index logged() const { return stopgap_.reach(*holding_); }
  void on_more_credit() { owes_data_ack_ |= reconciled_; }
  void on_store_failed(const std::string& reason, Refusal::Damage damage = Refusal::Damage::kNone);
  // It stays whole, with all that it has acknowledged, and its primary goes on without it.
  void step_aside(const std::string& reason) { refuse(Lane::kData, Refusal::Cause::kUnusable, reason); }

  void fence(Term term) {  // it acknowledges nothing more of that term
    if (term_ <= term) accept_term(term + 1);
  }

  // Of a primary's message. False if it was refused.
  bool admit(PeerId from, Lane lane, Term term, Time now);
  void on_heartbeat(Lane lane, const Heartbeat& heartbeat);
  void set_resting(bool is_resting) { is_resting_ = is_resting; }
  void on_open(const Open& open);
  void on_append(const Append& append, Time now);
  void on_gateway(Time now) { wanted_until_ = now + 4 * kReopenAfter; }
  bool is_wanted(Time now) const { return now < wanted_until_; }  // by a gateway that lacks a primary
  Time tick(Readiness reach, Time now);                           // as from Suspicion::reach
  // Call it after each tick, once that tick's acknowledgements have been sent: no reply waits for this work.
  // It does a part of a large epoch's, and returns whether more is left.
  bool apply_released(Time now);
  Duration lag(Time now) const { return applying_since_ ? now - *applying_since_ : 0ns; }  // of that work
  Index released() const { return std::max(released_, holding_->applied); }  // an epoch's end, never dropped

  bool is_filled() const { return filled_; }
  bool is_complete() const { return holding_ && filled_ && broken_.empty(); }
  void test_storage() { barrier_ = context_.environment.store_term(term_); }  // then see is_synced
  bool is_synced() const { return durable_ >= barrier_ && writes_.empty(); }
  bool is_following(Time now) const {
    return reconciled_ && (is_resting_ || now - answered_ < kTakeOverAfter);
  }  // a live primary
  Index stored_in(Term term) const {
    return term == term_ && reconciled_ && durable_ >= barrier_ && !is_broken() ? stored_ : 0;
  }
  bool is_reconciled() const { return reconciled_; }
  bool is_broken() const { return !broken_.empty(); }
  const std::string& failure() const { return broken_; }
  Term term() const { return term_; }
  PeerId primary() const { return primary_; }  // the last that it admitted
  const std::optional<Holding>& holding() const { return holding_; }
  // The last epoch end that a witness holds, once `term` has fenced it.
  std::optional<Index> restore_point(Term term) const;
  // For a witness that no primary leads: entries from stopgap logs, on the way to that one (W6). Those up to
  // `released_through` are never dropped again. Then see is_synced.
  Result<> extend(const std::vector<Entry>& entries, const Mark& goal, Index released_through);
  // Applies every whole epoch and drops the rest. The replica is then of no more use. If that fails, it is
  // broken.
  std::optional<Inheritance> bequeath();

 private:
  std::optional<Index> common_index(const History& history) const;
  void accept_term(Term term);
  void truncate_after(Index index);
  Time acknowledge(Readiness reach, Time now);
  Time remind(Time now);
  Time watch_for_swap(Time now);
  Result<Entry> keep(const Entry& entry) const;
  void note_doubled(Index index);
  bool has_remote_primary() const;
  void note_released();
  void apply_through(Index index, uint64_t most_bytes);
  void refuse(Lane lane, Refusal::Cause cause, const std::string& reason,
              Refusal::Damage damage = Refusal::Damage::kNone);

  Context context_;
  std::optional<Holding> holding_;
  bool filled_;
  std::string broken_;
  Refusal::Damage damage_ = Refusal::Damage::kNone;

  Term term_;
  Stopgap stopgap_{context_.environment, term_};
  bool keeps_stopgap_ = false;
  PeerId primary_ = 0;
  bool reconciled_ = false;
  uint64_t stamp_ = 0;
  bool is_resting_ = false;
  bool owes_data_ack_ = false;
  bool owes_control_ack_ = false;
  Reminders reminders_;
  Time answered_;
  Time lease_free_{};
  Time wanted_until_{};
  uint64_t announced_version_ = 0;  // of the record, by a heartbeat
  Time next_look_{};

  struct Write {
    Ticket ticket;
    Index index;
  };
  std::deque<Write> writes_;
  Ticket durable_ = 0;
  Ticket barrier_ = 0;  // of the term and any truncation
  Index stored_ = 0;
  std::optional<Index> heard_released_;  // since the last note_released
  Index released_ = 0;
  Index first_retained_ = 0;
  std::optional<Time> applying_since_;
  Duration stalled_{};
};

}  // namespace ccr::protocol
