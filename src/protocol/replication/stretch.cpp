#include "protocol/replication/stretch.h"

#include "base/hash.h"
#include "base/json.h"

namespace ccr::protocol {
namespace {

// The last entry that the log shares with the stretch, or the one before the stretch.
std::optional<Mark> junction(const History& held, const Stretch& stretch) {
  const auto later = std::ranges::upper_bound(held.runs, stretch.last.term, {}, &History::Run::term);
  const Index end = std::min(later == held.runs.end() ? held.last : later->first - 1, stretch.last.index);
  for (const Mark& mark : {Mark{stretch.last.term, end}, stretch.after}) {
    if ((stretch.has(mark) || mark == stretch.after) && held.term_at(mark.index) == mark.term) return mark;
  }
  return std::nullopt;
}

}  // namespace

CopyId Stretch::id() const {
  return checksum(as_bytes(fmt::format("{} {} {}", generation, last.term, last.index)));
}

void add_stretch(std::vector<Stretch>& all, Stretch next) {
  const bool goes_on = !all.empty() && all.back().workload == next.workload &&
                       all.back().generation == next.generation && all.back().last == next.after &&
                       next.after.term == next.last.term;
  if (goes_on) {
    all.back().last = next.last;
  } else {
    all.push_back(std::move(next));
  }
}

// One primary writes each term, so a mark stands for one entry and all that came before it.
std::vector<Stretch> furthest_chain(const History& held, std::vector<Stretch> all) {
  struct Link {
    Stretch stretch;
    std::optional<size_t> previous;
  };
  std::vector<Link> links;
  std::ranges::sort(all, {}, [](const Stretch& one) { return std::pair(one.last.term, one.after.index); });
  for (Stretch& stretch : all) {
    const auto leads_to_it = [&](const Link& link) { return link.stretch.has(stretch.after); };
    if (const std::optional<Mark> shared = junction(held, stretch)) {
      stretch.after = *shared;
      links.push_back({stretch, std::nullopt});
    } else if (const auto found = std::ranges::find_if(links, leads_to_it); found != links.end()) {
      links.push_back({stretch, static_cast<size_t>(found - links.begin())});
    }
  }
  const auto best = std::ranges::max_element(links, {}, [](const Link& link) { return link.stretch.last; });
  if (best == links.end() || best->stretch.last <= Mark{held.runs.back().term, held.last}) return {};
  std::vector<Stretch> chain{best->stretch};
  for (std::optional<size_t> at = best->previous; at; at = links[*at].previous) {
    const Mark end = chain.back().after;
    chain.emplace_back(links[*at].stretch).last = end;
  }
  std::ranges::reverse(chain);
  return chain;
}

CCR_JSON_FIELDS(Stretch, workload, generation, after, last, address)

}  // namespace ccr::protocol
