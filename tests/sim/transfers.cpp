// A Copy's dealings with other hosts: placement, resyncs and restores.
#include "tests/sim/cluster.h"

namespace ccr::sim {

void Copy::reach(CopyId other, Duration duration, const std::function<void(Copy&)>& then,
                 const Action& otherwise) {
  post(world_.random.between(200us, duration), [this, other, then, otherwise] {
    Copy* copy = cluster_.find(other);
    if (copy == nullptr) return otherwise();
    if (!machine().talks_to(copy->machine()) || copy->machine().paused()) {
      return post(world_.random.between(100ms, 2s), otherwise);
    }
    copy->handle([&] { then(*copy); });
  });
}

void Copy::place(const HostWish& wish) {
  const auto choose = [this, wish, number = ++placements_](const Result<Lookup>& listed) {
    const Result<Member> member = listed ? cluster_.place(*this, wish) : tl::unexpected(listed.error());
    post(world_.random.between(1ms, 40ms), [this, number, member] {
      if (number == placements_) node_->on_placed(member, now());
    });
  };
  if (wish.here) return post(1ms, [choose] { choose(Lookup()); });
  cluster_.etcd.lookup(*this, choose);  // placement reads the list of hosts there
}

const SharedDisks& Copy::shared_disks() { return cluster_.shared_disks; }

LateArrivals& Copy::late_arrivals() { return *host_.late_arrivals; }

// It may be lost, repeated or overtaken.
void Copy::send_pulse(const Member& to, const Pulse& pulse) {
  Machine* target = cluster_.switchboard.machines.at(to.host);
  if (!cluster_.switchboard.carries_pulses || !machine().reaches(*target)) return;
  constexpr size_t kPulseBytes = 48;
  const Duration longest = cluster_.switchboard.latency + (target == &machine() ? 0ns : machine().lag);
  const bool is_unlucky = cluster_.switchboard.loses_pulses && world_.random.one_in(16);
  for (uint64_t left = is_unlucky ? world_.random.below(3) : 1; left > 0; --left) {
    const Duration delay =
        target->queue.value_or(0ns) + machine().distance_to(*target) + world_.random.between(20us, longest);
    const auto arrive = [&cluster = cluster_, from = id(), to = to.id, pulse] {
      Copy* copy = cluster.find(to);
      if (copy == nullptr) return;
      if (pulse.kind == Pulse::Kind::kKnock)
        return copy->answer_knock(cluster.observer.facts(from).member, pulse);
      const Pulse stamped{pulse.kind, pulse.term, pulse.stamp, copy->now()};
      copy->handle([=] { copy->node_->on_pulse(from, stamped, copy->now()); });
    };
    send_packet(
        machine(), *target, kPulseBytes, [this, delay, arrive] { world_.after(delay, arrive); }, [] {});
  }
}

// Its host does that, even while this copy's loop is held.
void Copy::answer_knock(const Member& standby, const Pulse& knock) {
  if (!alive()) return;
  if (machine().paused()) return machine().on_resume([=, this] { answer_knock(standby, knock); });
  const Pulse::Kind kind = host().loses_time ? Pulse::Kind::kHostLosesTime : Pulse::Kind::kHostRuns;
  send_pulse(standby, {kind, knock.term, knock.stamp});
}

void Copy::seek_company() {
  cluster_.etcd.lookup(*this, [this](const Result<Lookup>& listed) {
    const bool found = listed && std::ranges::any_of(cluster_.hosts, [&](const Host& other) {
                         return &other != &host() && other.machine.running && !other.machine.paused() &&
                                machine().talks_to(other.machine);
                       });
    post(world_.random.between(1ms, 40ms), [this, found] { node_->on_company(found, now()); });
  });
}

void Copy::start_resync(const Member& target, const Checkpoint& start) {
  resync_target_ = target.id;
  const auto seed = [this, snapshot = Snapshot{start, image_}](Copy& copy) {
    if (resync_target_ != copy.id()) return;
    copy.facts_.rolled_back = facts_.rolled_back && !observer_.holds_released(facts_);
    copy.image_ = snapshot.image;
    copy.applied_ = copy.facts_.held = snapshot.checkpoint.position;
    if (copy.disk_) copy.disk_->seed(snapshot);
    copy.node_->replica()->on_seeded(snapshot.checkpoint);
    fill(copy.id());
  };
  reach(target.id, 10ms, seed, [this, id = target.id] { end_resync(id, fail("its link was lost")); });
}

void Copy::fill(CopyId target) {
  if (machine().largest_message != SIZE_MAX && observer_.facts(target).member.host != machine().name())
    return post(10s, [this, target] { end_resync(target, fail("it timed out")); });
  const auto finish = [this](Copy& copy) {
    if (resync_target_ != copy.id()) return;
    if (copy.node_->replica()->is_broken()) {
      return post(1ms, [this, &copy] { end_resync(copy.id(), fail("it has failed")); });
    }
    copy.facts_.whole = true;
    copy.ready_at_ = copy.now() + world_.random.between(0ms, 200ms);
    copy.node_->replica()->on_filled();
    post(1ms, [this, &copy] { end_resync(copy.id(), {}); });
  };
  reach(target, cluster_.shape.transfer_time, finish,
        [this, target] { end_resync(target, fail("its link was lost")); });
}

void Copy::end_resync(CopyId target, const Result<>& result) {
  if (resync_target_ == target) node_->on_resynced(target, result, now());
}

void Copy::fetch(const Member& witness, Term term) {
  const Action failed = [this] { node_->on_fetched(fail("its link was lost"), now()); };
  const auto read = [this, term, failed](Copy& source) {
    const std::optional<Index> index = source.node_->replica()->restore_point(term);
    if (!index) return post(1ms, failed);
    Log tail(source.disk_->contents().base.checkpoint.position);
    for (const Entry& entry : source.disk_->contents().log) {
      if (entry.position.index <= *index) tail.append(entry);
    }
    while (tail.bytes() > kMaxLogBytes / 2) tail.drop_through(tail.base().index + 1);
    const auto arrive = [this, tail, snapshot = source.disk_->read(*index),
                         rolled_back = source.facts_.rolled_back] {
      image_ = snapshot.image;
      applied_ = facts_.held = snapshot.checkpoint.position;
      facts_.whole = true;
      facts_.rolled_back = rolled_back;
      node_->on_fetched(Holding{tail, snapshot.checkpoint.streams, applied_.index}, now());
      facts_.whole = primary() != nullptr;
    };
    reach(source.id(), cluster_.shape.transfer_time, [this, arrive](Copy&) { post(1ms, arrive); }, failed);
  };
  reach(witness.id, 10ms, read, failed);
}

}  // namespace ccr::sim
