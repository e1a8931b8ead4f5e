#include "tests/sim/log_files.h"

#include "witness/segment_supply.h"

namespace ccr::sim {
namespace {

using protocol::Entry;

constexpr uint64_t kSegmentBytes = 64 * kKiB;

}  // namespace

LogFiles::LogFiles(protocol::CopyId copy)
    : stored_{MemoryFiles(copy)},
      folder_{"witness", copy, std::make_shared<witness::DiskBudget>("witness", stored_.files)} {
  witness::LogEnd end{.current = required(witness::create_segment(folder_, 0, kSegmentBytes))};
  appender_.emplace(copy, end, static_cast<Owner&>(*this));
}

Result<witness::Segment> LogFiles::take_segment(witness::SegmentNumber number) {
  return witness::create_segment(folder_, number, kSegmentBytes);
}

void LogFiles::on_durable(const witness::Batch& batch, witness::SegmentNumber, uint64_t) {
  if (batch.cuts) cuts_ = *batch.cuts;
  next_serial_ = batch.state.next_serial;
}

Result<> LogFiles::write_batch(Steps& steps) {
  appender_->take_steps(steps, protocol::Position(steps.back().released));
  CCR_TRY(appender_->encode());
  CCR_TRY(appender_->write());
  appender_->finish();
  return {};
}

void LogFiles::write(Steps steps) {
  while (!steps.empty()) required(write_batch(steps));
}

void LogFiles::tear(Steps steps) {
  if (steps.empty()) return;
  const Stored before = stored_;
  const witness::Serial serial = next_serial_;
  stored_.files.fail_soon(steps.size() % 2 == 0 ? ENOSPC : EIO);
  const bool was_confirmed = write_batch(steps).has_value();
  const witness::LogState whole =
      was_confirmed ? witness::LogState{.next_serial = next_serial_} : appender_->in_hand()->batch.state;
  appender_.reset();
  stored_.files.lose_power();
  const witness::LogEnd end = recover();
  require(end.state.next_serial == whole.next_serial || (!was_confirmed && end.state.next_serial == serial),
          "a batch is neither whole nor gone");
  const auto sum_up = [](const witness::LogState& state) {
    return std::tuple(state.term, state.last_index, state.next_serial);
  };
  Stored torn = std::exchange(stored_, before);
  if (sum_up(recover().state) == sum_up(end.state)) stored_ = std::move(torn);
}

// As a merge does, once that frees a segment.
void LogFiles::merge_through(protocol::Index index) {
  if (index <= stored_.checkpoint.index || appender_->segment().number < stored_.start.segment + 2) return;
  const witness::LogRange range{stored_.start, cuts_, stored_.checkpoint, index};
  witness::Pace pace;
  stored_.start = required(read_entries(folder_, range, pace, [&](const Entry& entry) {
    stored_.checkpoint = entry.position;
    return Result<>();
  }));
  for (witness::SegmentNumber number = range.start.segment; number < stored_.start.segment; ++number)
    required(stored_.files.remove(folder_.segment(number)));
}

witness::LogEnd LogFiles::recover() {
  return required(recover_log(folder_, stored_.start, stored_.checkpoint));
}

LogFiles::Found LogFiles::reopen() {
  appender_.reset();
  stored_.files.lose_power();
  witness::LogEnd end = recover();
  if (end.unused) required(stored_.files.remove(folder_.segment(*end.unused)));
  cuts_ = end.cuts;
  next_serial_ = end.state.next_serial;
  Found found{end.state.term, {}};
  witness::Pace pace;
  const witness::LogRange whole{stored_.start, cuts_, stored_.checkpoint, end.state.last_index};
  required(read_entries(folder_, whole, pace, [&](const Entry& entry) {
    found.entries.push_back(entry.position);
    return Result<>();
  }));
  appender_.emplace(folder_.copy, end, static_cast<Owner&>(*this));
  return found;
}

void LogFiles::roll_back() {
  appender_.reset();
  stored_ = *backup_;
}

}  // namespace ccr::sim
