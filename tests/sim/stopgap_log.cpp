#include "tests/sim/stopgap_log.h"

#include <spdlog/spdlog.h>

namespace ccr::sim {
namespace {

using protocol::Entry;
using protocol::GenerationId;
using protocol::Mark;

witness::StopgapBatch batch_of(GenerationId generation, Mark after, std::vector<Entry> entries) {
  for (Entry& entry : entries) entry = *entry.read_back();
  return {0, "toy", generation, after, std::move(entries)};
}

}  // namespace

StopgapLog& StopgapLog::operator=(const StopgapLog& other) {
  if (this == &other) return *this;
  logs_.reset();
  std::tie(stretches, entries, files_) = std::tie(other.stretches, other.entries, other.files_);
  return *this;
}

witness::Stopgaps& StopgapLog::opened() {
  if (logs_) return *logs_;
  spdlog::set_level(spdlog::level::err);  // it warns of each file whose only batch was torn
  files_.lose_power();
  logs_.emplace("data/stopgaps", disk_, [] { return Time(); });
  for (logs_->find_files(); logs_->read_next(Time());) continue;
  return *logs_;
}

void StopgapLog::append(GenerationId generation, Mark after, std::vector<Entry> batch) {
  const witness::StopgapBatch whole = batch_of(generation, after, std::move(batch));
  required(opened().append(whole));
  whole.add_to(stretches);
  for (const Entry& entry : whole.entries)
    entries.insert_or_assign({generation, entry.position.mark()}, entry.position);
}

void StopgapLog::fail_to_append(GenerationId generation, Mark after, std::vector<Entry> batch) {
  witness::Stopgaps& logs = opened();
  files_.fail_soon(ENOSPC);
  std::ignore = logs.append(batch_of(generation, after, std::move(batch)));
  logs_.reset();
}

std::vector<Entry> StopgapLog::read(const protocol::Stretch& stretch) {
  logs_.reset();
  std::vector<Entry> found;
  required(opened().read(stretch, [&](const Entry& entry) {
    require(entries.at({stretch.generation, entry.position.mark()}) == entry.position,
            "a stopgap log's files have another entry than was written");
    found.push_back(entry);
    return Result<>();
  }));
  return found;
}

void StopgapLog::tend(const protocol::Lookup& sealed, bool is_serving) {
  const auto goes = [&](const auto& one) {
    return may_go(fate_of(protocol::Deposit::of_log(one), sealed, is_serving));
  };
  if (!std::ranges::all_of(stretches, goes)) return;
  for (const protocol::Stretch& stretch : stretches) read(stretch);  // so that every log is checked
  *this = {};
}

}  // namespace ccr::sim
