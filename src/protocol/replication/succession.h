// Replaces all copies of a workload with ones that hold another image of the same moment (R14). It runs on
// the record's primary, which keeps those heirs from discarding themselves, freezes its guest, and makes the
// one swap that names them. Until then an heir is like any recruit, and after it the old copies are spares.
//
// The heirs have a log of their own. It follows the primary's for as long as the guest runs, and ends with
// the entries that make the old image into the new one.
#pragma once

#include "protocol/replication/followers.h"

namespace ccr::protocol {

class Succession {
 public:
  // `barred` is the record's count as the command read it, which this copy may not have seen yet.
  Succession(const Context& context, uint64_t barred, bool keeps_primary)
      : context_(context), term_(context.record().term), barred_(barred), keeps_primary_(keeps_primary) {}
  Succession(const Succession&) = delete;
  Succession& operator=(const Succession&) = delete;
  ~Succession();

  // An heir is an unrecorded replica, and all are filled by the commit.
  void add_heir(const Member& heir, Time now);
  void freeze() { frozen_ = true; }
  void thaw();  // but not after an append
  // While frozen there. The heirs so far are seeded at `start`, and get every later entry.
  void begin_log(const Position& start, Time now);
  void follow(const Log& log);          // the primary's, before that drops what has come since the last call
  void stop_following(const Log& log);  // at the frozen guest's checkpoint, until a thaw
  bool has_room() const { return !log_ || log_->bytes() < kMaxLogBytes; }
  void append(ByteView pages, ByteView streams);  // an epoch that only the heirs get
  const Position& last() const { return log_->last(); }
  void set_saving(bool saving) { saving_ = saving; }  // another process maps the guest's image
  void commit(Spec spec, const Member& primary);
  void give_up(const std::string& reason);  // a swap that is under way may still win

  void set_stage(const std::string& stage) { stage_ = stage; }  // for a status
  const std::string& stage() const { return stage_; }

  bool on_message(PeerId from, const Message& message, Time now);  // false unless it is an heir's
  Time tick(Time now, bool is_disputed);  // as the primary knows, though etcd may not yet

  // The guest must not run: the heirs lack what it would do. And Linux would stop tracking a page that it
  // freed while another process mapped it. It also waits for heirs that fall behind.
  bool freezes_guest() const {
    return (frozen_ && (failure_.empty() || is_undecided() || saving_)) ||
           (failure_.empty() && is_far_behind());
  }
  bool is_undecided() const { return proposed_ && context_.keeper.unsettled(); }
  bool has_won() const;
  const std::string& failure() const { return failure_; }  // final unless is_undecided() or has_won()

 private:
  struct Heir {
    Member member;
    Time heard;
    bool expects_swap = false;
    std::optional<Follower> follower{};
  };

  bool is_far_behind() const { return log_ && log_->bytes() >= 4 * kMaxLogBytes; }
  Time send_entries(const Heartbeat& heartbeat, Time now);
  bool holds_all() const;
  void propose(Time now);

  Context context_;
  Term term_;
  uint64_t barred_;
  bool keeps_primary_;  // the operator has chosen the primary's state, which is all that the heirs get
  std::vector<Heir> heirs_;
  std::optional<Log> log_;
  bool follows_ = false;
  bool has_appended_ = false;
  std::string stage_;
  bool frozen_ = false;
  bool saving_ = false;
  std::optional<Spec> spec_;
  CopyId successor_ = 0;
  bool announces_ = false;
  bool proposed_ = false;
  std::string failure_;
  Time next_heartbeat_{};
};

}  // namespace ccr::protocol
