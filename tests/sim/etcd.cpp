#include "tests/sim/etcd.h"

namespace ccr::sim {

void Etcd::put(const Record& record) {
  const uint64_t floor = record.generation == state_.record.generation ? state_.floor : 0;
  state_ = {Lookup::State::kFound, record, std::abs(state_.revision) + 1, floor};
  if (record.is_objection()) return world_.trace("etcd: an objection at version {}", record.version);
  forgotten_ = 0;
  if (record.notarised_at != 0) upgraded_.push_back(record);
  on_change_(record);
}

void Etcd::lose_everything() {
  undone_.push_back(state_.record);
  state_ = {Lookup::State::kMissing, state_.record, 0, 0};
}

void Etcd::restore(const Lookup& backup) {
  undone_.push_back(state_.record);
  forgotten_ = state_.record.version;
  state_ = backup;
}

Lookup Etcd::snapshot() const {
  Lookup backup = state_;
  backup.revision = -std::abs(state_.revision) - 1;
  return backup;
}

void Etcd::lookup(Process& client, Reply reply) {
  request(client, [] {}, std::move(reply));
}

void Etcd::swap(Process& client, const Record& record, int64_t expected_revision, Reply reply) {
  if (has_rival_claim && record.successions > state_.record.successions) {
    ++refused_swaps;
    return client.post(1ms, [reply] { reply(tl::unexpected(Error{"the address is taken", EEXIST})); });
  }
  const bool could_not_know =
      machine.reaches(client.machine()) || world_.now() - last_answered_[&client] < kTimeToKnow;
  const auto compare_and_swap = [this, &client, record, expected_revision, could_not_know] {
    if (is_lost() || state_.revision != expected_revision || state_.record.version >= record.version) return;
    require(record.version > forgotten_ || record.is_objection() || state_.record.has_notaries() ||
                std::ranges::count(upgraded_, record) > 0,
            "R11: a swap built on a record from etcd's backup");
    if (could_not_know && !machine.reaches(client.machine())) ++unheard_swaps;
    put(record);
  };
  if (swap_delay > 0ns) {
    reply = [&client, prompt = std::move(reply), delay = swap_delay](const Result<Lookup>& answer) {
      client.post(delay, [prompt, answer] { prompt(answer); });
    };
  }
  request(client, compare_and_swap, std::move(reply));
}

void Etcd::put_back(Process& client, const Record& record, int64_t expected_revision, Reply reply) {
  const auto compare_and_swap = [this, record, expected_revision] {
    if (!is_lost() && state_.revision == expected_revision) put(record);
  };
  request(client, compare_and_swap, std::move(reply));
}

void Etcd::raise_floor(Process& client, uint64_t generation, uint64_t progress) {
  const auto raise = [this, generation, progress] {
    if (generation == state_.record.generation) state_.floor = std::max(state_.floor, progress);
  };
  request(client, raise, [](const auto&) {});
}

void Etcd::request(Process& client, const Action& effect, Reply reply) {
  const auto latency = [&] { return world_.random.between(300us, 2ms + client.machine().lag); };
  world_.after(latency(), [this, &client, effect, reply = std::move(reply), way_back = latency() + slowness] {
    Random& random = world_.random;
    const bool arrives = client.machine().reaches(machine);
    if (arrives && machine.reaches(client.machine()) && (troubles == 0 || random.one_in(2))) {
      effect();
      last_answered_[&client] = world_.now();
      return client.post(way_back, [reply, state = state_] { reply(state); });
    }
    if (arrives && !random.one_in(3)) world_.after(random.between(0s, random.one_in(2) ? 50ms : 3s), effect);
    client.post(random.between(5ms, 400ms), [reply] { reply(fail("etcd timed out")); });
  });
}

}  // namespace ccr::sim
