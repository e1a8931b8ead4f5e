#include "protocol/replication/deletion.h"

#include "protocol/record/outdone.h"

namespace ccr::protocol {
namespace {

// A copy that a recovery has outdone takes the new record. A log has none, so the record names it.
bool is_passed_over(const Deposit& deposit, const Record& record) {
  if (deposit.log_end) {
    return deposit.generation_id < generation_of(record) &&
           std::ranges::count(record.outdone, deposit.id) == 0;
  }
  return passes_over(record, {.generation = deposit.generation, .generation_id = deposit.generation_id},
                     deposit.id);
}

bool is_in_use(const Deposit& deposit, const Record& record) {
  if (!deposit.log_end) return record.names(deposit.id);
  return std::pair(deposit.generation_id, *deposit.log_end) > std::pair(generation_of(record), record.floor);
}

}  // namespace

Deposit Deposit::of_copy(CopyId copy, const Record& known) {
  return {copy, known.generation, known.generation_id};
}

Deposit Deposit::of_log(const Stretch& stretch) {
  return {.id = stretch.id(), .generation_id = stretch.generation, .log_end = stretch.last};
}

bool names_successors(const Record& record) {
  return std::ranges::count(record.replicas, Role::kWitness, &Member::role) >= 2;
}

Fate fate_of(const Deposit& deposit, const Lookup& sealed, bool is_serving) {
  const Record& record = sealed.record;
  if (sealed.state == Lookup::State::kDeleted) return Fate::kDeleted;
  if (sealed.state != Lookup::State::kFound || is_in_use(deposit, record)) return Fate::kStays;
  if (!sealed.is_latest) return Fate::kStays;  // N6
  if (is_passed_over(deposit, record)) return Fate::kPassedOver;
  return names_successors(record) && is_serving ? Fate::kSuperseded : Fate::kStays;
}

}  // namespace ccr::protocol
