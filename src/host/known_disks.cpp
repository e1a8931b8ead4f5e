#include "host/known_disks.h"

#include <spdlog/spdlog.h>

#include "base/json.h"
#include "host/devices.h"
#include "notary/roster.h"
#include "witness/frame.h"

namespace ccr::host {
namespace {

using directory::DiskMap;
using directory::DiskVariety;

constexpr const char* kFileName = "known-disks";
constexpr witness::FrameType kFrame{witness::magic_of("ccKD"), 16 * kMiB};
constexpr uint64_t kPlace = 0;
constexpr Duration kRetryAfter = 1s;

Result<DiskMap> decode(const Bytes& payload) {
  return reading_json(kFileName, [&]() -> Result<DiskMap> {
    const Json json = Json::parse(as_text(payload));
    return DiskMap(json.at("variety"), json.at("groups").get<std::vector<DiskMap::Group>>());
  });
}

}  // namespace

DiskMap load_known_disks(const Path& data) {
  if (std::error_code unseen; !std::filesystem::exists(data / kFileName, unseen)) return DiskMap();
  Result<DiskMap> disks = witness::read_frame_file(data / kFileName, kFrame, kPlace).and_then(decode);
  if (disks) return std::move(*disks);
  spdlog::warn("{}; it will learn again which hosts share a disk", disks.error().message);
  return DiskMap(DiskVariety::kLoopDevices);
}

Result<> save_known_disks(const Path& data, const DiskMap& disks) {
  const std::string text = json_text({{"variety", disks.variety()}, {"groups", disks.groups()}});
  return witness::write_frame_file(data / kFileName, kFrame, kPlace, as_bytes(text));
}

Chores::Chore keep_known_disks(const Path& data, notary::Roster& roster) {
  struct Progress {
    DiskMap saved;
    uint64_t listings = 0;  // that it covers
    Time next_try{};
  };
  const auto progress = std::make_shared<Progress>(Progress{load_known_disks(data)});
  roster.track_disks(progress->saved, [](directory::HostInfo& host) { look_beneath_older_host(host); });
  const auto step = [&roster, data, progress](const std::stop_token&) {
    const uint64_t listings = roster.listings();
    DiskMap disks = roster.disk_map();
    if (disks.variety() != DiskVariety::kOne && disks != progress->saved && !save_known_disks(data, disks)) {
      progress->next_try = Clock::now() + kRetryAfter;
      return;
    }
    *progress = {std::move(disks), listings};
  };
  return {.step = step, .is_wanted = [&roster, progress] {
            return roster.listings() != progress->listings && Clock::now() >= progress->next_try;
          }};
}

}  // namespace ccr::host
