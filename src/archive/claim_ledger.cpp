#include "archive/claim_ledger.h"

#include <ranges>

#include "archive/records.h"
#include "base/json.h"

namespace ccr::archive {

CCR_JSON_FIELDS(ClaimNews, url, claims, is_replaced)

// A claim from the store counts even with a lower number, since that may have gone back, or been begun anew.
// It then keeps the higher one, or the next trade would end it.
bool ClaimLedger::note(const ClaimNews& news, Source source) {
  const auto found = known_.find(news.url);
  const ClaimNews known = found != known_.end() ? found->second : ClaimNews{news.url};
  const bool is_later = std::tie(news.claims, news.is_replaced) > std::tie(known.claims, known.is_replaced);
  if (!is_later && !(news.is_replaced && !known.is_replaced && source == Source::kStore)) return false;
  known_[news.url] = {news.url, std::max(news.claims, known.claims), news.is_replaced};
  return true;
}

// Another site may reach the same store by another URL.
std::string ClaimLedger::halt_for(const protocol::Record& record) const {
  for (const auto& [url, news] : known_) {
    if (!news.is_replaced) continue;
    const std::string& own =
        record.archives.empty() || is_enlisted(record, url) ? url : record.archives.front().url;
    const auto later = known_.find(record.archives.size() == 1 ? own : url);
    if (later == known_.end() || later->second.is_replaced || later->second.claims <= news.claims) return own;
  }
  return "";
}

std::vector<ClaimNews> ClaimLedger::all() const {
  const auto news = std::views::values(known_);
  return {news.begin(), news.end()};
}

}  // namespace ccr::archive
