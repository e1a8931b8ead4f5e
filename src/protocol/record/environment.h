// What a Node asks of etcd and of the notaries. The rules of protocol/environment.h apply.
#pragma once

#include "protocol/record/legacy.h"
#include "protocol/record/notary.h"
#include "protocol/record/released.h"

namespace ccr::protocol {

class NotaryWatch {
 public:
  virtual ~NotaryWatch() = default;

  // A host beats to each notary that some copy has lately asked about. Cheap, but not for every tick.
  virtual NotaryHealth notary_health(const Notary& notary) = 0;
  // Hosts that are well and could join that record's notaries, the best first. It may be short until the
  // first beats return.
  virtual std::vector<Notary> spare_notaries(const Record& record) = 0;
  // A list that is better spread than the record's (notary_seats.h), and all of which are well. Or none.
  virtual std::vector<Notary> spread_notaries(const Record& /*record*/) { return {}; }
};

class RecordEnvironment : public NotaryWatch {
 public:
  // One lookup or swap at a time. Each goes through a Sealing, and is answered by on_lookup.
  virtual void lookup() = 0;
  virtual void swap(const Record& record, int64_t expected_revision) = 0;
  virtual void remember(const Record& record) = 0;  // for `ccr recover`

  // If a reply waits for it, it is synced at once and answered by on_noted, unless either is lost. Any other
  // is synced within 100 ms, and not answered.
  virtual void send_note(const Notary& to, const NoteRequest& note, bool is_awaited) = 0;
  // on_witness_lost, if that witness's host answers, has opened all its folders, and has no such copy or
  // only a damaged one (W5).
  virtual void ask_after_witness(const Member& witness) = 0;

  // So that no later primary of that generation serves from less (R8).
  virtual void raise_floor(uint64_t generation, uint64_t progress) = 0;
};

}  // namespace ccr::protocol
