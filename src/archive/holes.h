// Finds the moments that an archive cannot restore, from its objects alone. One thread calls it, and the
// calls block.
//
// A hole is open while some witness may yet fill it. Only a verdict in the store closes it.
#pragma once

#include "archive/archive.h"

namespace ccr::archive {

struct Hole {
  enum class Kind : uint8_t {
    kLog,   // a gap before the run that begins with `first`
    kBase,  // the first moments of the era that begins with it
  };
  Kind kind = Kind::kLog;
  bool is_open = false;
  UnixMicros from = 0;
  UnixMicros to = 0;
  LogHeader before{};  // the object before `first`
  LogHeader first{};
  LogHeader last{};                // of that era, so far
  std::optional<Manifest> best{};  // the base that serves it soonest, without its lists
};

enum class Verdict : uint8_t { kFilled, kLost };
Result<> store_verdict(const Archive& archive, const Hole& hole, Verdict verdict);
Result<std::optional<Verdict>> read_verdict(const Archive& archive, Hole::Kind kind, Number first);

struct Survey {
  Number era = 0;                 // the last
  bool has_base = false;          // for that
  protocol::Index begins_at = 0;  // the first entry that a base of the first era serves
  std::vector<Hole> holes;        // in order

  bool is_settled() const { return has_base && std::ranges::none_of(holes, &Hole::is_open); }
  std::string describe_holes() const;  // empty if there is none
};

class Surveyor {
 public:
  explicit Surveyor(Archive archive) : archive_(std::move(archive)) {}

  Result<Survey> survey(const LogHeader& last);  // it reads only the eras that were not settled before

 private:
  struct Era {
    std::optional<LogHeader> before{};  // unless the archive begins with it
    UnixMicros first_time = 0;
    std::optional<protocol::Index> usable_from{};
    std::vector<Hole> holes{};
  };

  Result<Era> look_at(const LogHeader& last, const std::vector<BaseId>& bases, UnixMicros next_time);
  Result<std::optional<Manifest>> best_base(const LogHeader& last, const std::vector<BaseId>& bases,
                                            const Moment& wanted);
  Result<std::optional<Hole>> find_gap(Hole hole) const;
  Result<std::optional<Hole>> find_unbased(Hole hole, const Moment& first, UnixMicros next_time) const;

  const Archive archive_;
  std::map<Number, Era> settled_;
  std::map<BaseId, Manifest> manifests_;  // without their lists
};

}  // namespace ccr::archive
