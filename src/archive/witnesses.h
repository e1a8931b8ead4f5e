// What an archiver asks of a workload's witnesses. One thread calls it, and the calls block. An error always
// means "unknown", and never that there is nothing.
#pragma once

#include "archive/feed.h"
#include "backup/file.h"

namespace ccr::archive {

class Witnesses {
 public:
  virtual ~Witnesses() = default;

  // As in a Feed.
  virtual Result<WitnessState> state(const protocol::Member& witness) = 0;
  virtual Result<Batch> read_log(const protocol::Member& witness, const protocol::Position& after,
                                 const Stored& stored, std::optional<protocol::Index> through) = 0;
  virtual Result<Prelude> prelude(const protocol::Member& primary, const protocol::Position& end) = 0;

  // As its last merge left it, if `as_stored` and that is possible. Otherwise it replays its log.
  virtual Result<> read_image(const protocol::Member& witness, bool as_stored,
                              const std::function<Result<>(backup::FileReader&)>& read) = 0;

  // Those that a record has named, and `record` does not. They stay until the archives need them no more.
  struct Former {
    std::vector<protocol::Member> witnesses;
    Result<> is_complete;  // or why a host may have another
  };
  virtual Former find_former(const protocol::Record& record) = 0;
  virtual void end_search() = 0;  // until then, a host that has had none is not asked again

  virtual Time now() const = 0;
};

// The first entries after `position`, if the log of one of `former`, or a prelude, leads from there to `end`.
// Such a witness may never have heard that those were released, but their checksums prove it.
Result<std::optional<Batch>> read_up_to(Witnesses& witnesses, const protocol::Record& record,
                                        const std::vector<protocol::Member>& former, const WitnessState& end,
                                        const protocol::Position& position, protocol::Index stored);

// Of any member's host. It has no entries if none has kept any.
Result<Prelude> find_prelude(Witnesses& witnesses, const protocol::Record& record,
                             const protocol::Position& end);

}  // namespace ccr::archive
