#include "witness/record_file.h"

#include <nlohmann/json.hpp>

#include "witness/frame.h"

namespace ccr::witness {

Result<std::optional<protocol::Record>> load_record(const Folder& folder) {
  Result<Bytes> text = read_frame_file(folder.record(), kRecordFrame, place_of({folder.copy}));
  if (!text && text.error().code == ENOENT) return std::nullopt;
  try {
    return nlohmann::json::parse(CCR_TRY(text)).get<protocol::Record>();
  } catch (const nlohmann::json::exception& error) {
    return fail("cannot use {}: {}", folder.record().string(), error.what());
  }
}

void RecordFile::save(const protocol::Record& record) {
  const std::scoped_lock lock(mutex_);
  pending_ = record;
  if (std::exchange(running_, true)) return;
  background_.spawn("witness-record", [this]() -> Result<> {
    while (const std::optional<protocol::Record> latest = take_pending()) {
      const std::string text = nlohmann::json(*latest).dump();
      CCR_TRY(write_frame_file(folder_.record(), kRecordFrame, place_of({folder_.copy}), as_bytes(text)));
    }
    return {};
  });
}

std::optional<protocol::Record> RecordFile::take_pending() {
  const std::scoped_lock lock(mutex_);
  running_ = pending_.has_value();
  return std::exchange(pending_, std::nullopt);
}

}  // namespace ccr::witness
