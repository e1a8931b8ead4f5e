// Plays a primary against a store: seeded appends, terms, truncations and releases. It remembers every state
// that the log went through, so that it can judge what a restart finds.
#pragma once

#include <atomic>

#include "tests/witness/fixture.h"

namespace ccr::witness {

class Driver {
 public:
  explicit Driver(uint64_t seed, History::Kind kind = History::Kind::kMixed);

  // Fills a new store while entries arrive, each block as of whichever entry is the latest.
  Result<> fill(Store& store);
  Result<> step(Store& store);    // which also serves renewals, a block at a time
  Result<> settle(Store& store);  // ends the epoch, and waits until all is durable

  // What the store has promised so far, and what it may have been told. Any thread may ask.
  struct Bounds {
    bool filled;
    size_t acknowledged;
    size_t issued;
  };
  Bounds bounds() const { return {filled_, acknowledged_, issued_}; }

  // Fails unless the opened copy is exactly one of the states within the bounds. Returns which.
  Result<size_t> judge(Store::Opened& opened, const Bounds& bounds) const;
  // Goes on from such a state, with the store that was opened in it.
  void resume(size_t state, const Recovered& recovered);

  const History& history() const { return history_; }

 private:
  struct State {
    protocol::Term term;
    protocol::Position last;
    protocol::Index released;
  };

  void append(Store& store, bool ends_epoch);
  void renew(Store& store);
  void take_over(Store& store);
  void release(Store& store);
  void remember(Ticket ticket);
  Result<> wait(Store& store);

  History history_;
  std::map<uint64_t, Moment> moments_;  // by checksum, dropped ones too
  std::vector<State> states_;
  protocol::Term term_ = 0;
  protocol::Index released_ = History::kFirst;
  protocol::Index exact_from_ = History::kFirst;
  Ticket ticket_ = 0;
  std::shared_ptr<Renewal> renewal_;
  BlockNumber renewed_blocks_ = 0;
  std::atomic<bool> filled_ = false;
  std::atomic<size_t> acknowledged_ = 0;
  std::atomic<size_t> issued_ = 0;
};

}  // namespace ccr::witness
