// Chooses the witness from which an archiver reads the log. One thread calls it, and the calls block.
//
// A witness that is being filled marks entries as released that may yet be dropped. So only one that a sealed
// record has named as in sync is believed.
#pragma once

#include <list>

#include "archive/witnesses.h"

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

// If log is lacking, and a host that does not answer may have it, it waits only briefly. Then it goes on
// behind a gap, which a Mender fills.
class Sources final : public LogSource {
 public:
  static constexpr Duration kPatience = 3s;  // so that one lost answer makes no gap

  // `witnesses` must outlive it.
  Sources(Witnesses& witnesses, std::string url, Duration patience = kPatience)
      : witnesses_(witnesses), url_(std::move(url)), patience_(patience) {}

  void set_based(std::optional<uint64_t> conversion) { based_ = conversion; }  // as in Stored

  Result<std::optional<Batch>> read_after(const protocol::Record& record, const protocol::Position& position,
                                          protocol::Index stored) override;
  Result<Batch> read_oldest(const protocol::Record& record) override;

 private:
  struct Source {
    protocol::Member member;
    Time needed;  // when the record last named it, or it last had entries
  };
  // One that read_after has just found.
  struct Gap {
    protocol::Index after = 0;
    protocol::CopyId next_witness = 0;  // whose log begins next, if any does
  };

  void follow(const protocol::Record& record);
  // Returns whether any is new. `doubt` gets the error if there may be more.
  bool find_former_witnesses(const protocol::Record& record, Result<>& doubt);
  Result<std::optional<Batch>> read_from_any(const protocol::Record& record,
                                             const protocol::Position& position, protocol::Index stored);
  std::optional<Batch> read_to_floor(const protocol::Member& witness, const protocol::Record& record,
                                     const protocol::Position& after, protocol::Index stored);
  Result<std::pair<protocol::Member, WitnessState>> find_oldest(
      const std::function<bool(protocol::CopyId)>& counts, Result<>& doubt);
  Result<> outwait(const Result<>& doubt);
  void end_search();
  Result<Batch> read(const protocol::Record& record, const protocol::Member& witness,
                     const protocol::Position& after, protocol::Index stored);

  Witnesses& witnesses_;
  const std::string url_;
  const Duration patience_;
  std::optional<uint64_t> based_;
  protocol::GenerationId generation_ = 0;
  std::optional<Gap> gap_;
  std::optional<Time> doubted_since_;
  std::list<Source> sources_;  // the best first
};

}  // namespace ccr::archive
