#include "witness/record_file.h"

#include "base/json.h"

#include "witness/direct_file.h"
#include "witness/frame.h"

namespace ccr::witness {

Result<std::optional<protocol::Record>> load_record(const Folder& folder) {
  Result<Bytes> text = read_frame_file(folder.record(), kRecordFrame2, place_of({folder.copy}));
  if (!text && text.error().code == ENOENT) return std::nullopt;
  try {
    return nlohmann::json::parse(CCR_TRY(text)).get<protocol::Record>();
  } catch (const nlohmann::json::exception& error) {
    return fail("cannot use {}: {}", folder.record().string(), error.what());
  }
}

void RecordFile::save(const protocol::Record& record) {
  const std::scoped_lock lock(mutex_);
  latest_ = record;
  has_news_ = true;
  if (std::exchange(running_, true)) return;
  background_.spawn("witness-record", [this]() -> Result<> {
    while (has_news()) {
      if (Result<> written = catch_up(); !written && !is_lack_of_room(written.error())) return written;
    }
    return {};
  });
}

Result<> RecordFile::catch_up() {
  const std::scoped_lock turn(writing_);
  std::unique_lock lock(mutex_);
  const protocol::Record record = latest_;
  lock.unlock();
  const std::string text = nlohmann::json(record).dump();
  Result<> written = record.has_notaries() ? manifest_.raise_version() : Result<>();
  const FrameType& type = record.has_notaries() ? kRecordFrame2 : kRecordFrame;
  if (written) written = write_frame_file(folder_.record(), type, place_of({folder_.copy}), as_bytes(text));
  is_behind_ = !written;
  return written;
}

bool RecordFile::has_news() {
  const std::scoped_lock lock(mutex_);
  running_ = std::exchange(has_news_, false);
  return running_;
}

}  // namespace ccr::witness
