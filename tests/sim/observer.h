// Watches a cluster from outside, and throws a Violation the moment that a promise breaks. It learns what a
// copy holds from the copy's disk or memory, never from what the protocol says of itself.
#pragma once

#include <unordered_map>

#include "protocol/replication/primary.h"
#include "tests/sim/endpoint.h"
#include "tests/sim/notes.h"
#include "tests/sim/seals.h"
#include "tests/sim/stopgap_log.h"

namespace ccr::sim {

// One callback of a guest. Running the same input again makes another, so no rollback can hide.
using Step = uint64_t;

// A tree of histories, and the one path through it that has been released.
class Lineage {
 public:
  Lineage() : nodes_{{0, {0, 0}}}, released_{0} {}

  void add(uint64_t id, uint64_t parent) { nodes_[id] = {parent, nodes_.at(parent).depth + 1}; }
  bool is_released(uint64_t id) const;
  bool includes_released(uint64_t id) const;
  bool includes(uint64_t id, uint64_t ancestor) const;
  size_t shared_depth(uint64_t one, uint64_t other) const;
  uint64_t parent(uint64_t id) const { return nodes_.at(id).parent; }
  uint64_t last_released() const { return released_.back(); }
  bool release(uint64_t id);  // false if that forks the released path

 private:
  struct Node {
    uint64_t parent;
    size_t depth;
  };
  std::unordered_map<uint64_t, Node> nodes_;
  std::vector<uint64_t> released_;  // by depth
};

// The truth about one copy. It outlives the copy.
struct Facts {
  Member member;
  Position held;                        // on a witness, what would survive a power loss
  std::optional<Position> bridge_base;  // only a bridge has one
  Term fenced_at = 0;
  bool discarded = false;  // by its own choice, though it had not been destroyed
  bool whole = false;
  bool ready = false;
  bool is_heir = false;  // filled for an upgrade
  bool destroyed = false;
  bool rolled_back = false;  // its disk, or the one that it descends from
  bool went_back = false;    // its own disk
  uint64_t told_of = 0;      // the highest released progress that etcd, a gateway or a host could show it
  Time answered{};
};

// The run is over: a rolled-back disk was believed. That takes a second host's disk, which went
// back too or was wiped.
struct UnnoticedRollback {};

class Observer {
 public:
  explicit Observer(World& world) : world_(world), epochs_{{0, {}}}, marks_{{0, {}}} {}

  Facts& facts(CopyId id) { return facts_[id]; }
  StopgapLog& stopgap_on(const std::string& host) { return stopgaps_[host]; }
  Step add_step(Step previous);
  void on_entry(const Position& previous, const Position& position, Step step);
  bool on_signed(const Record& record, const Signature& signature);  // true if it is now the last sealed one
  void on_noted(const NoteRequest& note, const Signature& signature) { seals_.on_noted(note, signature); }
  void on_record(const Record& record, bool etcd_had_forgotten_it);
  void on_rolled_back(const std::string& host) { rolled_back_hosts_.insert(host); }
  void on_wiped(const std::string& host) { wiped_hosts_.insert(host); }
  // What was released until now may rest on one disk, but the next release must not.
  void on_disks_shared(const SharedDisks& shared) {
    disks_ = shared;
    has_released_ = false;
  }
  void on_logs_lost() { has_lost_logs_ = true; }
  void on_resume(const Facts& copy, const Position& position, Step step, bool consistent) const;
  void on_release(const Facts& primary, const Position& position, uint64_t inherited_progress);
  void on_note(const Facts& copy, const protocol::Released& note);
  void on_inherited(const Facts& primary, const protocol::Released& inherited);
  // It sends output, or would if it had any. `is_taken`: by a gateway that has heard of no later term.
  void on_releasing(Term term, bool is_taken);
  void check_lookup(const Lookup& lookup) const;
  void check_reply(Step step) const;
  bool follows(Step step, Step earlier) const { return steps_.includes(step, earlier); }
  void on_dial(ConnectionId connection, Step step);  // by a gateway
  size_t dials() const { return dialled_.size(); }
  void check_ack(const Facts& replica, const Ack& ack) const;
  void check_protected(const Facts& primary, const Record& its_record) const;
  void check_discard(const Facts& copy) const;
  // Of the entries after that index. Whatever takes bytes off a disk must be followed by a check of all.
  void check_second_copy(Index after = 0) const;

  // Whether a recorded copy or bridge still has all that was released. If so, the workload must come back.
  bool recoverable() const { return is_recoverable(record_); }
  bool is_recoverable(const Record& record) const;
  bool can_extend_a_witness(const Record& record) const;  // far enough to stand in for its only one
  bool holds_released(const Facts& copy) const {
    return copy.whole && entries_.includes_released(copy.held.checksum);
  }
  bool any_rolled_back() const;
  bool any_host_has_forgotten() const { return !wiped_hosts_.empty() || !rolled_back_hosts_.empty(); }
  bool promise_holds() const;                          // no reply may be lost
  bool has_sound_witness(const Record& record) const;  // in sync
  // The operator, or a scenario that looks at what follows, has accepted a rollback.
  bool forced() const { return record_.generation > 0 || tolerates_rollback; }

  bool clocks_sane = true;
  bool tolerates_rollback = false;

 private:
  struct Epoch {
    uint64_t end = 0;  // the checksum of its last entry
    Step step = 0;
    Mark mark;
  };
  void check_recorded_copies() const;
  void check_lone_witness() const;
  bool may_lack_replies(const Member& replica) const;
  bool names_disk() const { return record_.replica(Role::kWitness) != nullptr || record_.bridge; }
  bool joins_up(const Bridge& bridge) const;
  std::set<std::string> hosts_that_went_back() const;
  std::set<std::string> forgetful_hosts() const;  // those and the wiped ones
  bool must_do_without(const std::string& host) const;
  // From all disks but that host's, if they can rebuild that index.
  bool can_rebuild(uint64_t entry, const std::string& without, Index known) const;

  World& world_;
  std::map<CopyId, Facts> facts_;
  Record record_;
  std::set<CopyId> removed_;
  std::set<ConnectionId> dialled_;
  Lineage steps_;
  Step last_step_ = 0;
  Lineage entries_;
  std::unordered_map<uint64_t, Epoch> epochs_;  // the last that had ended at each entry
  std::unordered_map<uint64_t, Mark> marks_;
  std::map<std::string, StopgapLog> stopgaps_;
  SharedDisks disks_;
  bool has_lost_logs_ = false;
  bool has_released_ = false;  // since it was created, or opened from what an old release stored
  Term releasing_term_ = 0;
  Notes notes_;
  Seals seals_;
  Mark released_;
  std::set<std::string> rolled_back_hosts_;
  std::set<std::string> wiped_hosts_;
};

}  // namespace ccr::sim
