// A primary's search for the host of its next replica: which place comes first, which hosts to keep away
// from, and when any disk must do (R12). It goes in rounds, each of which tries every step that applies once.
#pragma once

#include <map>
#include <set>

#include "protocol/record/record_keeper.h"
#include "protocol/replication/cover.h"

namespace ccr::protocol {

class HostSearch {
 public:
  explicit HostSearch(const Context& context) : context_(context) {}

  Result<> replace(const Member& replica, const std::string& target);  // one that is well
  void cancel_replacement() { replacement_.reset(); }
  bool is_replacing() const { return replacement_.has_value(); }
  // The same for one that is unfit where it is. An operator's replacement goes first.
  void mend(const Member& replica, std::vector<std::string> avoid) {
    replacement_ = {replica, "", std::move(avoid)};
  }
  void cancel_mending();
  bool mends(CopyId id) const { return replaces(id) && !replacement_->avoid.empty(); }
  bool replaces(CopyId id) const { return replacement_ && replacement_->leaving.id == id; }

  bool is_due(const Cover& cover, Time now);
  // Needs is_due. `taken` are the copies that keep others off their hosts, in the record's order.
  void begin(const Cover& cover, const std::vector<Member>& taken, const std::vector<std::string>& failing,
             Time now);
  // Returns the copy to fill, if there is one.
  std::optional<Member> on_placed(const Result<Member>& member, Time now);

  void on_in_sync(const Member& replica);
  void on_failed(const Member& replica, Time now);
  bool on_slow(const std::string& host,
               Time now);  // no slow replica moves there for long. True if that is news.
  // A replica there was far later than the others, or no quicker (L7). For long, only an operator or a repair
  // puts another there.
  void on_late(const std::string& host, Time now);
  std::vector<std::string> late_hosts(Time now) const;
  void on_own_disk_late() { doubts_own_disk_ = true; }     // it then comes last
  void on_disk_mended() { own_disk_shunned_until_ = {}; }  // what it refused before says nothing
  void on_resync_failed(const Member& recruit, std::string obstacle, Time now);
  // A witness there was not meant to be the far one, so it need not keep the standby away.
  void add_stand_in(const std::string& host) { stand_ins_.insert(host); }
  bool is_stand_in(const std::string& host) const { return stand_ins_.contains(host); }

  std::string obstacle() const;                              // why the last tries failed
  bool cannot_move_out() const { return cannot_move_out_; }  // by the last try

 private:
  enum class Step : uint8_t {
    kStandby,
    kWitnessHost,
    kOwnDisk,
    kStandbysDisk,
    kAnyDisk,
    kMoveHome,
    kMoveOut
  };
  struct Replacement {
    Member leaving;
    std::string target;                // or empty
    std::vector<std::string> avoid{};  // if not empty, it mends
  };

  std::string target_for(Role role) const;
  std::optional<Step> next_step(const Cover& cover, Time now) const;
  void hurry();
  void end_round(Time now);
  std::vector<std::string> hosts_to_avoid(Step step, const std::vector<Member>& taken) const;
  std::vector<std::string> racks_to_avoid(Step step, const Cover& cover, bool is_wanted) const;
  void on_refused(Step step, const std::string& reason, Time now);
  void doubt_own_disk(Time now);
  void put_off_move(Time now);  // of the second witness

  Context context_;
  std::optional<Replacement> replacement_;
  std::optional<Step> placing_;
  Time asked_{};
  std::set<Step> tried_;             // in this round
  bool is_retry_ = false;            // the last one found nothing
  std::optional<Role> failed_role_;  // of the last resync
  Time next_round_{};
  bool flowed_ = false;
  std::optional<Time> short_of_disks_since_;

  std::map<std::string, Time> shunned_;  // other hosts that failed lately, and until when
  std::map<std::string, Time> slow_;     // likewise
  std::map<std::string, Time> late_;     // likewise
  std::set<std::string> stand_ins_;
  bool doubts_own_disk_ = false;
  Time own_disk_shunned_until_{};
  Time next_move_home_{};
  Duration move_home_interval_{};
  bool cannot_move_out_ = false;

  std::string obstacle_;
  std::map<Step, std::string> refusals_;  // since a copy was last placed
  std::map<Step, std::string> noted_;     // each obstacle is one event
};

}  // namespace ccr::protocol
