#include "witness/dense_index.h"

#include <algorithm>

namespace ccr::witness {
namespace {

using codec::Change;

// Fewer are not worth a read of their own. They count decoded, since that is how they would be sorted.
constexpr ptrdiff_t kLeastWholePages = 4;
// Each run reads the whole entry again.
constexpr size_t kMostRunsPerEntry = 3;

StripeNumber stripe_of(const Change& change) { return change.page / kPagesPerStripe; }
bool is_whole(const Change& change) { return change.kind == Change::Kind::kWhole; }

// Those that get a large share of the whole pages. A range of zeros may reach over several, so it allows
// none.
std::vector<StripeNumber> filled_stripes(std::span<const Change> changes) {
  std::map<StripeNumber, size_t> counts;
  size_t total = 0;
  for (const Change& change : changes) {
    if (change.kind == Change::Kind::kZero) return {};
    if (!is_whole(change)) continue;
    ++counts[stripe_of(change)];
    ++total;
  }
  std::vector<StripeNumber> filled;
  for (const auto& [stripe, count] : counts) {
    if (count * kMostRunsPerEntry >= total) filled.push_back(stripe);
  }
  return filled;
}

}  // namespace

bool DenseIndex::Stripe::is_replaced_after(protocol::Index index, PageNumber first, PageNumber last) const {
  for (PageNumber page = first; page <= last; ++page) {
    if (replaced_at(page) <= index) return false;
  }
  return true;
}

Result<bool> DenseIndex::add(const protocol::Entry& entry, const EntryPlace& place) {
  const ByteView delta = entry.pages();
  if (codec::whole_page_bytes(delta) <= entry.body.size() / 2) return false;
  std::span<const Change> changes = CCR_TRY(decoder_.outline(delta, page_count_));
  if (std::ranges::count_if(changes, is_whole) < kLeastWholePages) return false;
  const std::vector<StripeNumber> filled = filled_stripes(changes);
  if (filled.empty()) return false;
  const auto is_in_run = [&](const Change& change) {
    return std::ranges::count(filled, stripe_of(change)) > 0;
  };
  if (std::ranges::any_of(changes,
                          [&](const Change& change) { return is_whole(change) && !is_in_run(change); }))
    changes = CCR_TRY(decoder_.decode(delta, page_count_));
  for (const Change& change : changes) {
    if (is_in_run(change)) {
      note(entry.position.index, place, change);
    } else {
      CCR_TRY(rest_.add_change(entry.position.index, change));
    }
  }
  return true;
}

Result<bool> DenseIndex::add_outline(const protocol::Entry& entry) {
  const std::optional<std::span<const Change>> changes = changes_if_pages_are_left_out(decoder_, entry);
  if (!changes) return false;
  const auto sort = [&](const Change& part) { return rest_.add_change(entry.position.index, part); };
  for (const Change& change : *changes) {
    if (!is_whole(change)) CCR_TRY(split_at_blocks(change, sort));
  }
  return true;
}

std::optional<std::span<const Change>> DenseIndex::changes_if_pages_are_left_out(
    codec::Decoder& decoder, const protocol::Entry& entry) const {
  const Result<std::span<const Change>> changes = decoder.outline(entry.pages(), page_count_);
  const auto is_needed = [&](const Change& change) {
    return is_whole(change) && !is_left_out(left_out_, change);
  };
  if (!changes || std::ranges::any_of(*changes, is_needed)) return std::nullopt;
  return *changes;
}

void DenseIndex::note(protocol::Index index, const EntryPlace& place, const Change& change) {
  Stripe& stripe = stripes_[stripe_of(change)];
  if (stripe.runs_.empty() || stripe.runs_.back().index != index)
    stripe.runs_.push_back({index, place, change.page, change.page});
  Run& run = stripe.runs_.back();
  run.first = std::min(run.first, change.page);
  run.last = std::max(run.last, change.page);
  stripe.replaced_at_.resize(kPagesPerStripe);
  if (is_whole(change))
    stripe.replaced_at_[change.page % kPagesPerStripe] = is_left_out(left_out_, change) ? UINT64_MAX : index;
}

const DenseIndex::Stripe& DenseIndex::stripe(StripeNumber number) const {
  static const Stripe* const untouched = new Stripe;  // a merge may go on while the process exits
  const auto found = stripes_.find(number);
  return found == stripes_.end() ? *untouched : found->second;
}

}  // namespace ccr::witness
