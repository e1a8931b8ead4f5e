#include "tests/sim/observer.h"

namespace ccr::sim {
namespace {

constexpr Duration kLongestLease = 66ms;  // in true time

}  // namespace

bool Lineage::is_released(uint64_t id) const {
  const size_t depth = nodes_.at(id).depth;
  return depth < released_.size() && released_[depth] == id;
}

bool Lineage::includes_released(uint64_t id) const {
  while (nodes_.at(id).depth >= released_.size()) id = nodes_.at(id).parent;
  return id == released_.back();
}

bool Lineage::includes(uint64_t id, uint64_t ancestor) const {
  while (nodes_.at(id).depth > nodes_.at(ancestor).depth) id = nodes_.at(id).parent;
  return id == ancestor;
}

size_t Lineage::shared_depth(uint64_t one, uint64_t other) const {
  while (one != other) {
    uint64_t& deeper = nodes_.at(one).depth > nodes_.at(other).depth ? one : other;
    deeper = parent(deeper);
  }
  return nodes_.at(one).depth;
}

bool Lineage::release(uint64_t id) {
  if (is_released(id)) return true;
  if (!includes_released(id)) return false;
  const size_t known = released_.size();
  released_.resize(nodes_.at(id).depth + 1);
  for (size_t depth = released_.size() - 1; depth >= known; --depth) {
    released_[depth] = std::exchange(id, nodes_.at(id).parent);
  }
  return true;
}

Step Observer::add_step(Step previous) {
  steps_.add(++last_step_, previous);
  return last_step_;
}

void Observer::on_entry(const Position& previous, const Position& position, Step step) {
  entries_.add(position.checksum, previous.checksum);
  const Epoch epoch = position.ends_epoch != 0 ? Epoch{position.checksum, step, position.mark()}
                                               : epochs_.at(previous.checksum);
  epochs_[position.checksum] = epoch;
  marks_[position.checksum] = position.mark();
}

bool Observer::on_signed(const Record& record, const Signature& signature) {
  if (!seals_.on_signed(record, signature)) return false;
  if (generation_of(record) != generation_of(record_)) return generation_of(record) > generation_of(record_);
  if (!record_.has_notaries()) return true;
  if (record.version <= record_.version && rolled_back_hosts_.size() > 1) throw UnnoticedRollback();
  require(record.version > record_.version, "N2: two records of version {} were sealed", record.version);
  require(record.version == record_.version + 1, "N3: version {} has no sealed parent", record.version);
  require(record.sealers == record_.notaries, "N2: a record was sealed by others than its parent's notaries");
  require(record.term == record_.term || record.notaries == record_.notaries,
          "N5: a takeover changed a notary");
  return true;
}

void Observer::check_lookup(const Lookup& lookup) const {
  require(lookup.state != Lookup::State::kFound || !lookup.record.has_notaries() ||
              seals_.is_sealed(lookup.record),
          "N3: version {} was taken for sealed", lookup.record.version);
}

void Observer::on_record(const Record& record, bool etcd_had_forgotten_it) {
  if (record.has_notaries()) check_second_copy();
  const bool named_disk = names_disk();
  const Record old = std::exchange(record_, record);
  if (!record.has_notaries()) has_released_ = false;
  if (record.version == 1 || forced() || !record.has_notaries()) return;
  const std::vector<Member> witnesses = record.witnesses();
  require(witnesses.size() < 2 || witnesses[0].host != witnesses[1].host, "R12: two witnesses share a disk");
  require(record.floor >= old.floor, "W2: the floor fell");
  if (record.primary.id == 0) {  // handed back, or recovered from copies that may have missed the last swap
    removed_.clear();
    return check_recorded_copies();
  }
  require(names_disk() || !named_disk, "R12: the last disk left the record");
  const bool same_primary = record.primary.id == old.primary.id;
  require(record.term == old.term + 1 || (same_primary && record.term == old.term), "R4: a term was reused");
  const Facts& successor = facts_.at(record.primary.id);
  const bool inherits = successor.is_heir && record.spec != old.spec && holds_released(successor);
  const bool has_caught_up =
      old.has_laggard(record.primary.id) && (holds_released(successor) || !promise_holds());
  require(same_primary || inherits || has_caught_up || old.has_replica(record.primary.id) || !successor.whole,
          "R4: an unrecorded copy took over");
  require(!record.replicas.empty() || old.replicas.empty() || !same_primary, "R3: the set was left empty");
  for (const Member& member : old.members()) {
    const auto lists = [&](const Record& one) {
      return one.has_replica(member.id) || one.has_laggard(member.id);
    };
    if (lists(old) && !lists(record)) removed_.insert(member.id);
  }
  for (const Member& replica : record.replicas) {
    require(!removed_.contains(replica.id), "R3: a removed replica was recorded again");
    // No recruit can know of a swap that etcd has forgotten, and that only a few notaries have signed so far.
    require(!facts_.at(replica.id).discarded || old.has_replica(replica.id) || etcd_had_forgotten_it,
            "R11: {} discarded a copy that was about to be recorded", replica.host);
    require(facts_.at(replica.id).whole, "promise 5: {} was recorded before its resync ended", replica.host);
  }
  check_recorded_copies();
}

bool Observer::may_lack_replies(const Member& replica) const {
  const Facts& copy = facts_.at(replica.id);
  return copy.rolled_back && (copy.member.boot != replica.boot || !promise_holds());
}

void Observer::check_lone_witness() const {
  if (!has_released_ || std::ranges::count(record_.replicas, Role::kWitness, &Member::role) > 1) return;
  require(released_ <= record_.floor || seals_.is_noted(released_, record_),
          "W4: nothing would show it if the only witness went back");
}

void Observer::check_recorded_copies() const {
  check_lone_witness();
  for (const Member& replica : record_.replicas) {
    require(facts_.at(replica.id).held.mark() >= record_.floor || may_lack_replies(replica),
            "W2: {} is in sync below the floor", replica.host);
    require(holds_released(facts_.at(replica.id)) || may_lack_replies(replica),
            "promise 1: recorded {} {} lacks a released epoch", name_of(replica.role), replica.host);
  }
  if (!record_.bridge) return;
  const Facts& log = facts_.at(record_.bridge->log.id);
  require(log.rolled_back || holds_released(log), "R12: the bridge on {} lacks a released epoch",
          log.member.host);
  require(log.rolled_back || facts_.at(record_.bridge->witness.id).rolled_back || joins_up(*record_.bridge),
          "R12: the bridge on {} does not start within its witness's log", log.member.host);
}

bool Observer::joins_up(const Bridge& bridge) const {
  return entries_.includes(facts_.at(bridge.witness.id).held.checksum,
                           facts_.at(bridge.log.id).bridge_base->checksum);
}

void Observer::on_resume(const Facts& copy, const Position& position, Step step, bool consistent) const {
  require(copy.whole && position.ends_epoch != 0 && consistent && epochs_.at(position.checksum).step == step,
          "promise 2: {} resumed from a mix of epochs", copy.member.host);
}

void Observer::on_note(const Facts& copy, const protocol::Released& note) {
  require(notes_.on_note(note) || any_rolled_back(), "R8: a note of {} would halt a sound primary",
          copy.member.host);
}

void Observer::on_inherited(const Facts& primary, const protocol::Released& inherited) {
  require(notes_.on_primary(inherited) || any_rolled_back(), "R8: a note would halt {}, which is sound",
          primary.member.host);
}

void Observer::on_release(const Facts& primary, const Position& position, uint64_t inherited_progress) {
  const Epoch& epoch = epochs_.at(position.checksum);
  require(record_.has_notaries(), "N3: an epoch was released under a record without notaries");
  if (forced() || entries_.is_released(epoch.end)) return;
  if (!entries_.release(epoch.end)) {
    require(primary.rolled_back && !promise_holds(), "promise 1: {} rolled back past released output",
            primary.member.host);
    require(primary.told_of <= inherited_progress, "R8: a disk known to be rolled back was served");
    throw UnnoticedRollback();
  }
  require(steps_.release(epoch.step), "promise 1: the guest's history forked");
  const Mark before = std::exchange(released_, epoch.mark);
  check_second_copy(std::exchange(has_released_, true) ? before.index : 0);
  check_recorded_copies();
  const auto backs_it = [&](const Member& member) {
    const Facts& copy = facts_.at(member.id);
    return member.host != primary.member.host && (copy.rolled_back || holds_released(copy));
  };
  require(std::ranges::any_of(record_.replicas, backs_it) || record_.term > position.term,
          "R2: an epoch was released that one host alone holds");
  // What a recorded witness or bridge has synced was checked above, so a power cut now would lose nothing.
  require(names_disk(), "R12: an epoch was released that no disk holds");
  const auto is_outside_disk = [&](const Member& member) {
    return member.role == Role::kWitness && backs_it(member) &&
           disks_.rack_of(member.host) != disks_.rack_of(primary.member.host);
  };
  require(!record_.spec.survives_rack || record_.term > position.term ||
              std::ranges::any_of(record_.replicas, is_outside_disk),
          "W7: an epoch was released that no witness outside the primary's rack holds");
}

void Observer::on_releasing(Term term, bool is_taken) {
  require(term >= releasing_term_ || !is_taken || !clocks_sane || forced(),
          "promise 3: term {} is releasing after term {} began to", term, releasing_term_);
  releasing_term_ = std::max(releasing_term_, term);
}

void Observer::check_reply(Step step) const {
  require(forced() || steps_.is_released(step), "promise 1: a reply left before its epoch was safe");
}

void Observer::on_dial(ConnectionId connection, Step step) {
  check_reply(step);
  require(dialled_.insert(connection).second || forced(), "R7: a connection was dialled twice");
}

void Observer::check_ack(const Facts& replica, const Ack& ack) const {
  require(ack.term == replica.fenced_at, "R1: {} answered in a term that it has not stored",
          replica.member.host);
  require(!ack.reconciled || ack.stored <= replica.held.index, "R1: {} acknowledged what it has not stored",
          replica.member.host);
}

void Observer::check_protected(const Facts& primary, const Record& its_record) const {
  for (const Role role : {Role::kStandby, Role::kWitness}) {
    const Member* member = its_record.replica(role);
    require(member != nullptr && member->host != primary.member.host, "R9: protected with no {}",
            name_of(role));
    const Facts& copy = facts_.at(member->id);
    require(copy.whole && (copy.ready || role == Role::kWitness), "R9: protected by a {} that is not ready",
            name_of(role));
    require(!clocks_sane || world_.now() - copy.answered <= kLongestLease, "R9: protected by a silent {}",
            name_of(role));
    require(!clocks_sane || record_.term > its_record.term || record_.replica(role) != nullptr,
            "R9: protected by a {} that is no longer recorded", name_of(role));
  }
  require(its_record.witnesses().size() == 2, "R9: protected by one disk");
  const std::string& standby_host = its_record.replica(Role::kStandby)->host;
  require(standby_host != its_record.replica(Role::kWitness)->host, "R9: protected by two replicas on {}",
          standby_host);
}

void Observer::check_discard(const Facts& copy) const {
  require(!record_.names(copy.member.id) || !copy.whole || copy.rolled_back,
          "R11: {} discarded a recorded copy", copy.member.host);
}

bool Observer::any_rolled_back() const {
  return std::ranges::any_of(facts_, [](const auto& one) { return one.second.rolled_back; });
}

std::set<std::string> Observer::hosts_that_went_back() const {
  std::set<std::string> hosts = rolled_back_hosts_;
  for (const auto& [id, copy] : facts_) {
    if (copy.went_back) hosts.insert(copy.member.host);
  }
  return hosts;
}

std::set<std::string> Observer::forgetful_hosts() const {
  std::set<std::string> hosts = hosts_that_went_back();
  hosts.insert(wiped_hosts_.begin(), wiped_hosts_.end());
  return hosts;
}

bool Observer::promise_holds() const {
  return hosts_that_went_back().empty() || forgetful_hosts().size() == 1;
}

bool Observer::has_sound_witness(const Record& record) const {
  return std::ranges::any_of(record.witnesses(), [&](const Member& one) {
    return !facts_.at(one.id).destroyed && !may_lack_replies(one);
  });
}

bool Observer::is_recoverable(const Record& record) const {
  const auto survives = [&](const Member& member) {
    const Facts& copy = facts_.at(member.id);
    return !copy.destroyed && (forced() ? copy.whole : holds_released(copy));
  };
  const std::optional<Bridge>& bridge = record.bridge;
  return (record.primary.id != 0 && survives(record.primary)) ||
         std::ranges::any_of(record.replicas, survives) ||
         (bridge && survives(bridge->log) && !facts_.at(bridge->witness.id).destroyed && joins_up(*bridge));
}

}  // namespace ccr::sim
