// The directory's events. etcd reads a whole range before it sorts it, so the newest are found by counting,
// which needs only its index in memory, and read in ranges of time that are known to be small.
#include <algorithm>
#include <future>

#include "base/hash.h"
#include "directory/directory.h"
#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

constexpr std::chrono::days kEventLife{8};          // from the first event of a day
constexpr int64_t kEventLeases = 0x636372LL << 32;  // each day's events share the lease this plus that day
constexpr size_t kMaxEventText = 1000;
constexpr int64_t kDayMs = std::chrono::days(1) / 1ms;
constexpr int64_t kEndOfTimeMs = 999'999'999'999'999;
constexpr int64_t kPage = 2000;
constexpr int64_t kSplits = 16;
constexpr size_t kPagesAtOnce = 4;

int64_t now_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }
std::string at_time(const std::string& prefix, int64_t unix_ms) {
  return fmt::format("{}{:015}", prefix, unix_ms);
}
std::string day_index(int64_t day) { return fmt::format("{}{:010}/", keys::kEventIndex, day); }
std::string index_of(const std::string& workload, int64_t day) { return day_index(day) + workload + "/"; }

// The keys under a prefix that begin with a time from `from_ms` to before `to_ms`.
struct Span {
  std::string prefix;
  int64_t from_ms = 0;
  int64_t to_ms = 0;
  int64_t count = 0;

  bool has_room_for(const Span& older) const {
    const bool is_same_day = older.from_ms / kDayMs == from_ms / kDayMs;  // one between may use its index
    return is_same_day && older.prefix == prefix && count + older.count <= kPage;
  }
  Json counting() const { return txn::count_between(at_time(prefix, from_ms), at_time(prefix, to_ms)); }
  Json reading() const { return txn::get_between(at_time(prefix, from_ms), at_time(prefix, to_ms)); }
};

class EventReader {
 public:
  EventReader(Etcd& etcd, const std::string& workload) : etcd_(etcd), workload_(workload) {}

  Result<std::vector<LoggedEvent>> newest(size_t limit) {
    CCR_TRY(plan());
    std::vector<LoggedEvent> events;  // newest first
    for (size_t width = 1; events.size() < limit && !pending_.empty(); width = kPagesAtOnce) {
      std::vector<std::future<Result<std::vector<LoggedEvent>>>> pages;
      while (pages.size() < width) {
        const std::optional<Span> page = CCR_TRY(next_page());
        if (!page) break;
        pages.push_back(std::async([this, span = *page] { return read(span); }));
      }
      for (auto& page : pages) {
        std::vector<LoggedEvent> more = CCR_TRY(page.get());
        std::move(more.rbegin(), more.rend(), std::back_inserter(events));
      }
    }
    events.resize(std::min(events.size(), limit));
    std::ranges::reverse(events);
    return events;
  }

 private:
  // One span for each day. Earlier versions wrote no index, so a day's is used only if it is complete.
  Result<> plan() {
    const int64_t tomorrow = now_ms() / kDayMs + 1;
    const int64_t first_day = std::max<int64_t>(tomorrow - 1 - kEventLife.count(), 0);
    std::vector<Span> days;
    std::vector<Json> counts;
    for (int64_t day = first_day; day < tomorrow; ++day) {
      days.push_back({keys::kEvents, day * kDayMs, (day + 1) * kDayMs});
      counts.insert(counts.end(),
                    {days.back().counting(), txn::count_between(day_index(day), day_index(day + 1))});
    }
    const TxnResult result = CCR_TRY(etcd_.read(std::move(counts)));
    for (size_t index = 0; index < days.size(); ++index) {
      if (!workload_.empty() && result.ranges[2 * index].count == result.ranges[2 * index + 1].count)
        days[index].prefix = index_of(workload_, days[index].from_ms / kDayMs);
    }
    days.insert(days.begin(), {keys::kEvents, 0, first_day * kDayMs});
    days.push_back({keys::kEvents, tomorrow * kDayMs, kEndOfTimeMs});
    return add(std::move(days));
  }

  // Counts these, oldest first, and keeps those that hold something.
  Result<> add(std::vector<Span> spans) {
    std::vector<Json> counts(spans.size());
    std::ranges::transform(spans, counts.begin(), &Span::counting);
    const TxnResult result = CCR_TRY(etcd_.read(std::move(counts)));
    for (size_t index = 0; index < spans.size(); ++index) {
      spans[index].count = result.ranges[index].count;
      if (spans[index].count > 0) pending_.push_back(std::move(spans[index]));
    }
    return {};
  }

  Result<std::optional<Span>> next_page() {
    while (!pending_.empty()) {
      Span page = std::move(pending_.back());
      pending_.pop_back();
      if (page.count > kPage && page.to_ms - page.from_ms > 1) {
        CCR_TRY(add(split(page)));
        continue;
      }
      for (; !pending_.empty() && page.has_room_for(pending_.back()); pending_.pop_back()) {
        page.from_ms = pending_.back().from_ms;
        page.count += pending_.back().count;
      }
      return page;
    }
    return std::nullopt;
  }

  static std::vector<Span> split(const Span& span) {
    const int64_t step = (span.to_ms - span.from_ms + kSplits - 1) / kSplits;
    std::vector<Span> parts;
    for (int64_t from = span.from_ms; from < span.to_ms; from += step)
      parts.push_back({span.prefix, from, std::min(from + step, span.to_ms)});
    return parts;
  }

  Result<std::vector<LoggedEvent>> read(const Span& span) const {
    const TxnResult result = CCR_TRY(etcd_.read({span.reading()}));
    std::vector<LoggedEvent> events = decode_readable<LoggedEvent>(result.ranges[0]);
    if (!workload_.empty())
      std::erase_if(events, [&](const auto& event) { return event.workload != workload_; });
    return events;
  }

  Etcd& etcd_;
  const std::string& workload_;
  std::vector<Span> pending_;  // oldest first
};

}  // namespace

Result<> Directory::add_event(LoggedEvent event) {
  const int64_t today = now_ms() / kDayMs;
  if (event.unix_ms == 0) event.unix_ms = now_ms();
  event.text.resize(std::min(event.text.size(), kMaxEventText));
  const int64_t lease = kEventLeases + today;
  const std::string name = fmt::format("{}-{:016x}", at_time("", event.unix_ms), random_id());
  const std::string value = encode_value(event);
  const Txn write{.then = {txn::put(keys::kEvents + name, value, lease),
                           txn::put(index_of(event.workload, event.unix_ms / kDayMs) + name, value, lease)}};
  Result<TxnResult> written = etcd_->commit(write);
  if (!written && written.error().code == ENOENT) {
    // Each election starts every lease afresh, so one this long may never run out.
    const int64_t oldest = today - kEventLife.count();
    CCR_TRY(
        etcd_->commit({.then = {txn::erase_between(keys::kEvents, at_time(keys::kEvents, oldest * kDayMs)),
                                txn::erase_between(keys::kEventIndex, day_index(oldest))}}));
    CCR_TRY(etcd_->grant_lease(lease, kEventLife));
    written = etcd_->commit(write);
  }
  CCR_TRY(written);
  return {};
}

Result<std::vector<LoggedEvent>> Directory::events(const std::string& workload, size_t limit) {
  return EventReader(*etcd_, workload).newest(limit);
}

}  // namespace ccr::directory
