// A made-up cluster with one workload, whose witnesses merge, move and go away as a host's do. Entry N is an
// epoch at time_of(N), which sends N to a client.
#pragma once

#include "archive/witnesses.h"

namespace ccr::archive {

class SimSite final : public Witnesses {
 public:
  static constexpr size_t kHosts = 5;
  static UnixMicros time_of(protocol::Index index) {
    return 1'000'000 + 100 * static_cast<UnixMicros>(index);
  }

  SimSite();

  const protocol::Record& record() const { return record_; }
  protocol::Index end() const { return entries_.size(); }
  uint64_t conversion_of(protocol::Index index) const { return conversions_.at(index - 1); }

  void reply();  // it first replaces the witnesses that are away
  void resize();
  void replace_witness(size_t which);
  void set_up(size_t host, bool is_up) { is_up_.at(host) = is_up; }
  void wipe(size_t host);
  void merge(bool heeds_holds);
  void delete_former(protocol::Index archived);  // those that the archive has passed
  void pass(Duration time) { now_ += time; }

  Result<WitnessState> state(const protocol::Member& witness) override;
  Result<Batch> read_log(const protocol::Member& witness, const protocol::Position& after,
                         const Stored& stored, std::optional<protocol::Index> through) override;
  Result<Prelude> prelude(const protocol::Member& /*primary*/, const protocol::Position& end) override {
    return Prelude{end};
  }
  Result<> read_image(const protocol::Member& witness, bool as_stored,
                      const std::function<Result<>(backup::FileReader&)>& read) override;
  Former find_former(const protocol::Record& record) override;
  void end_search() override {}
  Time now() const override { return now_; }

 private:
  struct Disk {
    protocol::Member member;
    size_t host = 0;
    uint64_t conversion = 0;
    protocol::Index checkpoint = 0;
    protocol::Index end = 0;
    protocol::Index log_kept_after = 0;
    protocol::Index image_kept_after = 0;
  };

  protocol::Position position(protocol::Index index) const;
  Result<Disk*> reach(const protocol::Member& witness);

  protocol::Record record_{.spec = {.id = 5, .name = "book"}};
  std::vector<protocol::Entry> entries_;
  std::vector<uint64_t> conversions_;  // of those
  std::map<protocol::CopyId, Disk> disks_;
  std::array<bool, kHosts> is_up_{};
  protocol::CopyId last_id_ = 0;
  Time now_{};
};

}  // namespace ccr::archive
