// Pages that have failed a check in the part of a log where a merge may have left them out of the image. Such
// a page is sound if a later entry replaces it, and otherwise the check stands. For one thread at a time.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "codec/delta.h"

namespace ccr::image {

class Suspects {
 public:
  void check(codec::Decoder& decoder, const codec::Change& change, uint8_t* page) {
    if (Result<> checked = decoder.apply(change, page); !checked)
      failures_.try_emplace(change.page, std::move(checked.error()));
  }

  // Each change, in the log's order.
  void note(const codec::Change& change) {
    using Kind = codec::Change::Kind;
    if (failures_.empty() || (change.kind != Kind::kWhole && change.kind != Kind::kZero)) return;
    failures_.erase(failures_.lower_bound(change.page), failures_.lower_bound(change.page + change.count));
  }

  // After the last one. If that is not the log's last, the function must know of the rest.
  Result<> verdict(const std::function<bool(PageNumber)>& is_replaced_later = {}) const {
    for (const auto& [page, failure] : failures_) {
      if (!is_replaced_later || !is_replaced_later(page)) return tl::unexpected(failure);
    }
    return {};
  }

  void add_pages_to(std::set<PageNumber>& pages) const {  // in place of a verdict
    for (const auto& [page, failure] : failures_) pages.insert(page);
  }

 private:
  std::map<PageNumber, Error> failures_;
};

}  // namespace ccr::image
