// Chooses the witness from which an archiver reads the log. One thread calls it, and the calls block.
//
// A witness that is being filled marks entries as released that may yet be dropped. So only one that a sealed
// record has named as in sync is believed.
#pragma once

#include <list>

#include "archive/feed.h"
#include "archive/witness_search.h"

namespace ccr::archive {

// What a Shipper reads from.
class LogSource {
 public:
  virtual ~LogSource() = default;

  // The released entries after `position`, or the first of them. Nothing if no witness has them any more.
  // The archive ends at entry `stored`, so all after that may be asked for again.
  virtual Result<std::optional<Batch>> read_after(const protocol::Record& record,
                                                  const protocol::Position& position,
                                                  protocol::Index stored) = 0;
  // Those after the checkpoint of the witness whose log goes back furthest, or begins next after a gap.
  virtual Result<Batch> read_oldest(const protocol::Record& record) = 0;
};

class Sources final : public LogSource {
 public:
  // If log is lacking, and a host that does not answer may have it.
  enum class InDoubt : uint8_t { kWait, kAcceptGap };
  Sources(const Site& site, std::string url, InDoubt in_doubt = InDoubt::kWait)
      : site_(site), url_(std::move(url)), in_doubt_(in_doubt) {}

  Result<std::optional<Batch>> read_after(const protocol::Record& record, const protocol::Position& position,
                                          protocol::Index stored) override;
  Result<Batch> read_oldest(const protocol::Record& record) override;

 private:
  struct Source {
    Feed feed;
    Time needed;  // when the record last named it, or it last had entries
  };

  void follow(const protocol::Record& record);
  // Returns whether any is new. `doubt` gets the error if there may be more.
  Result<bool> find_former_witnesses(const protocol::Record& record, Result<>& doubt);
  Result<std::optional<Batch>> read_from_any(const protocol::Record& record,
                                             const protocol::Position& position, protocol::Index stored);
  // Fails if it has nothing, and some host that may have it did not answer.
  Result<std::optional<Batch>> read_up_to(const WitnessState& next, const protocol::Record& record,
                                          const std::vector<Source*>& former,
                                          const protocol::Position& position, protocol::Index stored) const;
  Result<std::pair<Source*, WitnessState>> find_oldest(const std::function<bool(protocol::CopyId)>& counts,
                                                       Result<>& doubt);
  Result<> outwait(const Result<>& doubt, bool is_pressed);
  Result<Batch> read(Source& source, const protocol::Position& after, protocol::Index stored) const;

  const Site site_;
  const std::string url_;
  const InDoubt in_doubt_;
  protocol::GenerationId generation_ = 0;
  // If read_after has just found a gap: the witness whose log begins next, or 0.
  std::optional<protocol::CopyId> past_gap_;
  std::optional<WitnessSearch> search_;
  std::list<Source> sources_;  // the best first
};

}  // namespace ccr::archive
