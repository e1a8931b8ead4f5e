// Fills an archive's open holes from the witnesses that still have what it lacks. It gives one up only once
// every host has said that it has nothing for it. One thread calls it, and the calls block.
#pragma once

#include "archive/stretch.h"

namespace ccr::archive {

class Mender {
 public:
  // If a host that does not answer may have what is lacking.
  enum class InDoubt : uint8_t { kWait, kGiveUp };

  // `witnesses` must outlive it.
  Mender(Archive archive, Witnesses& witnesses, InDoubt in_doubt = InDoubt::kWait)
      : archive_(std::move(archive)), witnesses_(witnesses), in_doubt_(in_doubt), surveyor_(archive_) {}

  struct Outcome {
    Survey survey;
    Result<> is_done{};            // or why a hole stays open
    bool frees_images = false;     // no witness of the record has a better base for the last era
    std::vector<Hole> given_up{};  // just now
  };
  // Tries each open hole once. The last era's first base is not its job, and comes before all else.
  Result<Outcome> step(const protocol::Record& record, const LogHeader& last);

 private:
  // These three fail while the hole stays open.
  Result<Verdict> fill_gap(const protocol::Record& record, const Hole& gap, const FoundWitnesses& known);
  Result<bool> base_stretch(const Archive& stretch, const LogHeader& last, const Hole& gap,
                            const FoundWitnesses& known);
  Result<bool> improve_base(const Archive& archive, const Hole& hole, const FoundWitnesses& known);

  const Archive archive_;
  Witnesses& witnesses_;
  const InDoubt in_doubt_;
  Surveyor surveyor_;
  Number searched_in_ = 0;                                             // the log's last era then
  std::set<std::tuple<std::string, Number, protocol::CopyId>> tried_;  // images, for the eras of those URLs
};

}  // namespace ccr::archive
