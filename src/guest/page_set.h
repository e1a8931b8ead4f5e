// A set of pages, outside the guest's state. Clearing it takes time for what it holds, not for the image.
#pragma once

#include "guest/system.h"

namespace ccr::guest {

class PageSet {
 public:
  explicit PageSet(PageNumber page_count)
      : words_(allocate_private<uint64_t>(page_count / 64)),
        used_(allocate_private<uint32_t>(page_count / 64)) {}

  // True if it was not there yet.
  bool insert(PageNumber page) {
    uint64_t& word = words_[page / 64];
    const uint64_t bit = uint64_t{1} << page % 64;
    if ((word & bit) != 0) return false;
    if (word == 0) used_[used_count_++] = page / 64;
    word |= bit;
    return true;
  }

  void clear() {
    while (used_count_ > 0) words_[used_[--used_count_]] = 0;
  }

 private:
  uint64_t* words_;
  uint32_t* used_;  // which words are not 0
  size_t used_count_ = 0;
};

}  // namespace ccr::guest
