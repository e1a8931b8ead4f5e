#include "host/stranded_witnesses.h"

#include <spdlog/spdlog.h>

#include "control/placement.h"

namespace ccr::host {
namespace {

// A try asks every host, and the lost disk may only be waiting to be mounted. It doubles.
constexpr Duration kLeastWait = 30s;
constexpr int kMaxDoublings = 4;

}  // namespace

bool StrandedWitnesses::is_stranded(const control::CopyReport& copy) {
  const protocol::Record& record = copy.record;
  if (copy.member.role != protocol::Role::kWitness || !copy.complete || record.has_replica(copy.member.id) ||
      record.witnesses().size() != 1 || !record.halted.empty() || record.is_suspended())
    return false;
  const std::optional<CopyRef> found = copies_.find(copy.member.id);
  const auto is_idle = [](Copy& one) -> Result<bool> {
    return one.node()->idle_witness(Clock::now()) != nullptr;
  };
  return found && found->call(is_idle) == true;
}

void StrandedWitnesses::step(const std::stop_token& stop) {
  std::map<protocol::CopyId, Wait> before = std::exchange(waits_, {});
  for (const auto& copy : requests_.reports()) {
    if (stop.stop_requested() || !is_stranded(*copy)) continue;
    const protocol::CopyId id = copy->member.id;
    Wait& wait = waits_[id] = before.try_emplace(id, Wait{Clock::now() + kLeastWait}).first->second;
    const protocol::Record& record = copy->record;
    if (Clock::now() < wait.until) continue;
    wait.until = Clock::now() + kLeastWait / 4;
    if (!control::is_lost(record.witnesses().front(), services_.directory, services_.security, stop))
      continue;
    if (const Result<> recovered = services_.options.recover(record.spec, stop); !recovered)
      spdlog::warn("{}: its only witness in sync is lost, and ccr {}", record.spec.name,
                   recovered.error().message);
    wait.until = Clock::now() + kLeastWait * (1 << std::min(wait.tries++, kMaxDoublings));
  }
}

}  // namespace ccr::host
