#include "tests/sim/etcd.h"

namespace ccr::sim {

void Etcd::lookup(Process& client, Reply reply) {
  request(client, [] {}, std::move(reply));
}

void Etcd::swap(Process& client, const Record& record, int64_t expected_revision, Reply reply) {
  const auto compare_and_swap = [this, &client, record, expected_revision] {
    if (state_.revision != expected_revision) return;
    state_.record = record;
    ++state_.revision;
    if (!machine.reaches(client.machine())) ++unheard_swaps;
    on_change_(record);
  };
  request(client, compare_and_swap, std::move(reply));
}

void Etcd::raise_floor(Process& client, uint64_t progress) {
  request(client, [this, progress] { state_.floor = std::max(state_.floor, progress); }, [](const auto&) {});
}

void Etcd::request(Process& client, const Action& effect, Reply reply) {
  const auto latency = [&] { return world_.random.between(300us, 2ms + client.machine().lag); };
  world_.after(latency(), [this, &client, effect, reply = std::move(reply), way_back = latency()] {
    Random& random = world_.random;
    const bool arrives = client.machine().reaches(machine);
    if (arrives && machine.reaches(client.machine()) && (troubles == 0 || random.one_in(2))) {
      effect();
      return client.post(way_back, [reply, state = state_] { reply(state); });
    }
    if (arrives && !random.one_in(3)) world_.after(random.between(0s, random.one_in(2) ? 50ms : 3s), effect);
    client.post(random.between(5ms, 400ms), [reply] { reply(fail("etcd timed out")); });
  });
}

}  // namespace ccr::sim
