// The role of a host that a witness has asked to become the primary (R4). It swaps the record, fences the
// witnesses with the new term once that is sealed, and only then reads one's copy (W5).
#pragma once

#include "protocol/record/record_keeper.h"

namespace ccr::protocol {

class Restore {
 public:
  Restore(const Context& context, Member inviter, Time now);

  void on_message(PeerId from, const Message& message, Time now);
  void on_witness_lost(CopyId witness, Time now);
  Time tick(Time now);

  const Member& source() const { return source_; }  // the inviter, until it has chosen
  // The source may have restarted since it answered, and gone back.
  bool is_as_promised(const Position& fetched) const { return promised_ && fetched.mark() >= *promised_; }
  std::vector<Member> overdue(Time now) const;               // the witnesses without which it cannot choose
  Index doubled() const { return doubled_.at(source_.id); }  // once it has chosen; as in a Holding
  bool have_all_restarted() const { return !has_steady_source_; }  // the witnesses; likewise
  Term term() const { return term_; }                              // 0 until it has won
  const std::string& failure() const { return failure_; }          // if not empty, it is over

 private:
  void campaign(Time now);
  void on_ack(PeerId from, const Ack& ack, Time now);
  std::vector<Member> awaited() const;
  void choose_latest(Time now);
  void fetch(const Member& witness, Time now);
  void await_witnesses(Time now);

  Context context_;
  Member source_;
  Time heard_;
  Term invited_in_ = 0;  // the term whose primary the witness has given up on
  Term term_ = 0;
  Time won_at_{};
  std::map<CopyId, std::optional<Mark>> held_;  // by each witness that is fenced; nothing if it is lost
  std::map<CopyId, Index> doubled_;
  std::optional<Mark> promised_;  // by the one that is being read
  bool has_steady_source_ = false;
  Time standby_heard_{};
  Time next_message_{};
  Time next_inquiry_{};
  std::string failure_;
};

}  // namespace ccr::protocol
