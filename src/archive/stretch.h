// The log of a gap, for the archive of its own that is stored beside that (Archive::stretch_before). One
// thread calls it, and the calls block.
//
// It begins at a witness's image, so that it can have a base. It goes on past the gap, as far as the first
// base after that is of no use.
#pragma once

#include "archive/holes.h"
#include "archive/sources.h"

namespace ccr::archive {

struct FoundWitness {
  protocol::Member member;
  WitnessState state;
};

// All that answer, of the record's generation, whether it still names them or not.
struct FoundWitnesses {
  std::vector<FoundWitness> found;
  Result<> is_complete;       // or why there may be another
  bool lacks_member = false;  // that is one which the record names
};
FoundWitnesses find_witnesses(Witnesses& witnesses, const protocol::Record& record);

// Where the log that it wants is on no host, its calls fail with ENODATA.
class StretchSource final : public LogSource {
 public:
  // All must outlive it. `stored` is the end of what the stretch has so far.
  StretchSource(const Archive& archive, const Hole& gap, Witnesses& witnesses, const FoundWitnesses& known,
                std::optional<protocol::Index> stored)
      : archive_(archive), gap_(gap), witnesses_(witnesses), known_(known), stored_(stored) {}

  protocol::Index end() const;

  Result<std::optional<Batch>> read_after(const protocol::Record& record, const protocol::Position& position,
                                          protocol::Index stored) override;
  Result<Batch> read_oldest(const protocol::Record& record) override;

 private:
  Result<std::optional<Batch>> read_gap(const protocol::Record& record, const protocol::Position& position);
  Result<Batch> read_past_gap(const protocol::Position& position) const;
  Result<Batch> cut(Batch batch) const;
  WitnessState state_at_end() const;

  const Archive& archive_;
  const Hole& gap_;
  Witnesses& witnesses_;
  const FoundWitnesses& known_;
  std::optional<protocol::Index> stored_;
};

}  // namespace ccr::archive
