// Stopgap logs: how a Copy writes one or takes its entries, and what the observer demands of them (W6).
#include "tests/sim/cluster.h"

namespace ccr::sim {

void Copy::write_stopgap(Term term, Mark after, std::vector<Entry> entries) {
  post(sync_time(), [=, this, generation = generation_of(node_->record())] {
    if (host_.disk_full) {
      observer_.stopgap_on(machine().name()).fail_to_append(generation, after, entries);
      return node_->on_stopgap_written(term, fail("its disk is full"), now());
    }
    if (host_.disk_stalls > 0) return write_stopgap(term, after, entries);
    observer_.stopgap_on(machine().name()).append(generation, after, entries);
    node_->on_stopgap_written(term, {}, now());
  });
}

// The real command waits for the disk.
Mark Copy::extend(const control::Extension& request) {
  Replica* replica = node_->idle_witness(now());
  if (replica == nullptr || !host_.can_write() || host_.log_full) return {};
  const std::vector<Stretch> chain = furthest_chain(replica->holding()->log.history(), request.stretches);
  if (chain.empty() || chain.back().last < request.least) return {};
  if (request.dry_run) return chain.back().last;
  for (const Stretch& stretch : chain) {
    const std::vector<Entry> entries = observer_.stopgap_on(stretch.address).read(stretch);
    if (!replica->extend(entries, chain.back().last, request.released)) return {};
  }
  while (disk_->dirty()) replica->on_stored(disk_->sync(world_.random));
  note("took entries from stopgap logs");
  return chain.back().last;
}

bool Observer::can_rebuild(uint64_t entry, const std::string& without, Index known) const {
  Index held = known;
  bool has_image = known != 0;
  for (const auto& [id, copy] : facts_) {
    if (copy.member.role == Role::kWitness && copy.whole && !copy.destroyed &&
        !disks_.count_as_one(copy.member.host, without) && copy.held.index >= known) {
      held = std::max(held, entries_.shared_depth(entry, copy.held.checksum));
      has_image = true;
    }
  }
  if (!has_image) return false;
  for (; marks_.at(entry).index > held; entry = entries_.parent(entry)) {
    const auto has_it = [&](const auto& log) {
      return !disks_.count_as_one(log.first, without) && log.second.entries.contains({0, marks_.at(entry)});
    };
    if (std::ranges::none_of(stopgaps_, has_it)) return false;
  }
  return true;
}

// Unless another host's disk has forgotten something. One that only fails to write is no excuse.
bool Observer::must_do_without(const std::string& host) const {
  std::set<std::string> others = forgetful_hosts();
  others.erase(host);
  return has_released_ && !forced() && others.empty() && !has_lost_logs_;
}

void Observer::check_second_copy(Index after) const {
  std::set<std::string> hosts;
  for (const auto& [id, copy] : facts_) {
    if (copy.member.role == Role::kWitness && !copy.destroyed) hosts.insert(copy.member.host);
  }
  for (const Member& witness : record_.witnesses()) hosts.insert(witness.host);
  for (const std::string& host : hosts) {
    require(!must_do_without(host) || can_rebuild(entries_.last_released(), host, after),
            "W6: released replies rest on the disk of {} alone", host);
  }
}

// A takeover's floor may be ahead of the log for a moment. Nothing above it has been released then.
bool Observer::can_extend_a_witness(const Record& record) const {
  const std::vector<Member> witnesses = record.witnesses();
  return witnesses.size() == 1 && record.floor != Mark() && must_do_without(witnesses[0].host) &&
         (record.floor.term == record.term || record.floor <= released_);
}

}  // namespace ccr::sim
