// The faults that must lose no reply even together: etcd is lost or goes back, one host's disk is wiped,
// stopped or rolled back, and any hosts stay away.
#include "tests/sim/faults.h"
#include "tests/sim/recovery.h"

namespace ccr::sim {

void Faults::test_the_promise() {
  lasting_ = true;
  Host& faulty = victim();
  for (uint64_t rounds = 1 + random_.below(2); rounds > 0; --rounds) {
    std::vector<Lookup> backups;
    for (uint64_t left = 1 + random_.below(4); left > 0; --left) {
      backups.push_back(random_.one_in(4) ? cluster_.etcd.snapshot() : cluster_.etcd.state());
      if (!faulty.backup || random_.one_in(3)) cluster_.back_up(faulty);
      if (random_.one_in(8)) stall_disk_of(faulty);
      world_.run_for(random_.between(0ms, 300ms));
      cause_swaps();
      if (left > 1 || random_.one_in(2)) {
        world_.run_for(random_.one_in(8) ? kShrinkNotariesAfter + duration() : duration());
      } else {
        await_half_signed_swap(backups);
      }
    }
    if (random_.one_in(4)) {  // later than any note that no reply waited for
      cluster_.back_up(faulty);
      world_.run_for(random_.between(1ms, 80ms));
    }
    strike(faulty, random_.one_in(2) ? backups.back() : random_.pick(backups));
    for (uint64_t left = 1 + random_.below(3); left > 0; --left) try_other_hosts();
    heal();
    world_.run_for(random_.between(0s, 5s));
  }
}

void Faults::cause_swaps() {
  static constexpr std::array kCauses{&Faults::crash,       &Faults::crash,        &Faults::pause,
                                      &Faults::isolate,     &Faults::partition,    &Faults::restart,
                                      &Faults::replace,     &Faults::switch_over,  &Faults::lose_notary,
                                      &Faults::lose_notary, &Faults::drain_notary, &Faults::heal};
  (this->*random_.pick(kCauses))();
}

// Some notaries get its request, and some of those sync it.
void Faults::await_half_signed_swap(std::vector<Lookup>& backups) {
  const Time limit = world_.now() + (random_.one_in(8) ? kShrinkNotariesAfter : 0s) + 2s;
  const Lookup before = cluster_.etcd.state();
  while (cluster_.etcd.state().revision == before.revision && world_.now() < limit) world_.run_for(250us);
  backups.push_back(before);
  std::vector<Machine*> unasked;
  for (Host* host : cluster_.all_hosts()) {
    if (random_.one_in(3)) unasked.push_back(&host->machine);
  }
  cut(others(unasked), unasked, true);
  world_.run_for(random_.between(0ms, 3ms + cluster_.shape.sync_time));
}

void Faults::strike(Host& faulty, const Lookup& backup) {
  const bool all_lose_power = random_.one_in(2);
  const Duration spacing = random_.one_in(2) ? 0ms : duration() / 4;
  for (std::vector<Machine*> left = others({&cluster_.etcd.machine}); !left.empty();) {
    // Replies flow for longest if the other witness goes first.
    const std::vector<Member> witnesses = cluster_.record().witnesses();
    const auto other = std::ranges::find_if(left, [&](const Machine* one) {
      return one != &faulty.machine && std::ranges::count(witnesses, one->name(), &Member::host) > 0;
    });
    Machine* next = other != left.end() && !random_.one_in(3) ? *other : random_.pick(left);
    std::erase(left, next);
    if (all_lose_power || random_.one_in(2)) take_down(*next);
    world_.run_for(random_.between(0ms, spacing));
  }
  if (const uint64_t draw = random_.below(6); draw == 0) {
    stall_disk_of(faulty);
  } else {
    take_down(faulty.machine);
    draw == 1 ? cluster_.wipe(faulty) : cluster_.roll_back(faulty);
  }
  if (random_.one_in(4) || backup.state == Lookup::State::kMissing) {
    world_.trace("FAULT lose etcd's data");
    cluster_.etcd.lose_everything();
  } else if (!random_.one_in(5)) {
    cluster_.restore_etcd(backup);
  }
}

// Each side gets its chance to go on without the other.
void Faults::try_other_hosts() {
  heal();
  std::vector<Machine*> cut_off;
  const uint64_t odds = 2 + random_.below(3);
  for (Machine* machine : others({&cluster_.etcd.machine})) {
    if (!random_.one_in(odds)) continue;
    random_.one_in(2) ? take_down(*machine) : cut_off.push_back(machine);
  }
  cut(cut_off, others(cut_off), true);
  world_.run_for(random_.between(0s, 4s));
  if (cluster_.etcd.is_lost() || random_.one_in(4)) recover(cluster_, false);
  world_.run_for(random_.between(0s, random_.one_in(2) ? 2s : 9s));
}

}  // namespace ccr::sim
