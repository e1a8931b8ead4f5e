#include "cli/claim_watch.h"

#include <spdlog/spdlog.h>

#include "archive/contacts.h"
#include "cli/jobs.h"

namespace ccr::cli {

using archive::Archive;

void ClaimWatch::pass_on(const std::vector<std::string>& names, const std::stop_token& stop) {
  constexpr size_t kArchivesAtOnce = 16;
  const auto tell = [&](const Archive& archive) { return tell_former_owners(archive, security_, stop); };
  in_parallel(names.size(), kArchivesAtOnce, [&](size_t index) {
    const std::string url = Path(url_) / names[index];
    note(url, Archive::open(url, key_, Archive::IfAbsent::kFail, stop).and_then(tell), stop);
  });
}

void ClaimWatch::pass_on_all(const std::stop_token& stop) {
  const auto keep = [&](std::vector<std::string> names) { listed_ = std::move(names); };
  note(url_, archive::names_under(url_, stop).map(keep), stop);
  pass_on(listed_, stop);
}

void ClaimWatch::note(const std::string& url, const Result<>& outcome, const std::stop_token& stop) {
  if (stop.stop_requested()) return;
  const std::scoped_lock lock(mutex_);
  if (outcome && failing_.erase(url) > 0) spdlog::info("it sees the claims in {} again", url);
  if (!outcome && failing_.insert(url).second)
    spdlog::warn("it cannot see whether another site has claimed {}: {}", url, outcome.error().message);
}

}  // namespace ccr::cli
