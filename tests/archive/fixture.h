// An archive in a scratch folder, and a made-up workload to ship to it.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/base_writer.h"
#include "archive/shipper.h"

namespace ccr::archive {

template <typename T>
std::string error_of(const Result<T>& result) {
  return result ? "" : result.error().message;
}

// A witness's released log.
struct ToyWitness final : LogSource {
  Result<std::optional<Batch>> read_after(const protocol::Record& record, const protocol::Position& position,
                                          protocol::Index stored) override;
  Result<Batch> read_oldest(const protocol::Record& /*record*/) override { return batch_from(0); }
  Batch batch_from(size_t first) const;

  protocol::Position last() const { return log.empty() ? state.checkpoint : log.back().position; }
  void add(UnixMicros time, const Event& output, bool ends_epoch = true, ByteView arrivals = {});
  void merge();

  WitnessState state{.is_following = true};
  std::vector<protocol::Entry> log;
  protocol::Term term = 1;
  size_t batch_size = SIZE_MAX;  // in entries
  protocol::Index kept_after = 0;
};

class ArchiveTest : public testing::Test {
 protected:
  static constexpr ConnectionId kClient = ConnectionId{1} << kSlotShift | 7;

  ArchiveTest();
  ~ArchiveTest() override;

  void reply(UnixMicros time);  // an epoch at that time, which sends it to kClient
  void ship();
  void ship_replies(std::initializer_list<UnixMicros> times);  // an object for each
  void stay_idle_until(UnixMicros time);                       // an object that says so
  void take_base(UnixMicros time, Peers peers = {});           // as of the log's end

  // The time that a restore reaches, or its error.
  std::string restore(std::optional<UnixMicros> until = {}) const;
  // The replies and seams, and then any error.
  std::string trail(std::optional<UnixMicros> since = {}, std::optional<UnixMicros> until = {}) const;
  std::vector<Path> objects() const;

  const Path folder_;
  std::optional<Archive> archive_;
  protocol::Record record_{.spec = {.id = 5, .name = "book"}};
  ToyWitness witness_;
  UnixMicros now_ = 0;  // as a trail is read
};

}  // namespace ccr::archive
