// What a copy and a notary say of themselves, as far as a recovery's rules depend on it. Plain values, which
// the command fills in from the hosts' reports, and the simulator from its copies.
#pragma once

#include "protocol/record/legacy.h"
#include "protocol/record/notary.h"

namespace ccr::protocol::recovery {

// Of a primary. One whose program has ended has released all that it will.
enum class Service : uint8_t { kDown, kHolding, kReleasing };

struct CopyAnswer {
  Member member;    // a deposed primary calls itself a standby
  Record record;    // the last that it saw; `spec` is always set, and `version` is 0 if it saw none
  Term term = 0;    // the highest that it has accepted
  Index index = 0;  // of the last entry that it holds
  uint64_t epoch = 0;
  bool complete = false;               // it holds a whole checkpoint
  uint64_t progress = 0;               // Streams::progress of that checkpoint
  std::optional<Service> primary{};    // only while it runs as one
  std::string problem{};               // if not empty, what keeps it from taking over
  std::optional<Index> follows{};      // only of a bridge: the entry before its first
  std::optional<Spec> spec{};          // of its image, which an upgrade may have left behind
  std::optional<Index> complete_at{};  // up to 0.5.0: of a filled witness that lacks the log up to there
  bool crashed_lately = false;         // its guest has
  std::vector<std::string> awaited{};  // the hosts without which it cannot go on
  std::optional<Mark> whole{};         // the last epoch's end that it holds
  std::optional<std::string> end{};    // of a primary whose program has ended, how
};

struct NotaryAnswer {
  Notary notary;  // as it is now
  NotaryEntry entry;
  bool can_sign = true;
};

}  // namespace ccr::protocol::recovery
