// What past write faults suggest about the next one. The tracker owns both tables. They only choose between
// ways that are all exact, so a collision in one costs time and no more.
#pragma once

#include <algorithm>

#include "base/page.h"

namespace ccr::guest {

// Finds the pages that fault in epoch after epoch.
class HotPages {
 public:
  void next_epoch() { ++epoch_; }

  // True if the page is hot.
  bool note_fault(PageNumber page) {
    Entry& entry = entries_[page * 0x9e3779b1U >> (32 - kBits)];
    const auto gap = static_cast<uint16_t>(epoch_ - entry.last_epoch);
    if (entry.page != page || gap > kMaxGap) {
      entry = {page, epoch_, 1};
    } else if (gap != 0) {
      entry = {page, epoch_, std::min<uint16_t>(entry.epochs + 1, kHotEpochs)};
    }
    return entry.epochs == kHotEpochs;
  }

 private:
  static constexpr int kBits = 11;
  static constexpr uint16_t kMaxGap = 4;
  static constexpr uint16_t kHotEpochs = 3;

  struct Entry {
    PageNumber page;
    uint16_t last_epoch;
    uint16_t epochs;
  };

  uint16_t epoch_ = 0;
  Entry entries_[1 << kBits] = {};
};

// Finds the instructions whose store tends to be the only one to its page in an epoch.
class StoreSites {
 public:
  using Site = uint16_t;
  static constexpr Site kNone = 0;

  static Site site_of(uintptr_t instruction) { return 1 + instruction % (kSites - 1); }

  // A site that has been wrong too often sits out for a while, and then gets one more try.
  bool predict_alone(Site site) {
    uint8_t& doubt = doubts_[site];
    const bool alone = doubt < kMaxDoubt;
    doubt -= std::min<uint8_t>(doubt, alone ? kTrust : 1);
    return alone;
  }

  void note_wrong(Site site) {
    uint8_t& doubt = doubts_[site];
    doubt = doubt + kBlame < kMaxDoubt ? doubt + kBlame : UINT8_MAX;
  }

 private:
  static constexpr size_t kSites = 4096;
  // Doubt grows where more than 4 in 7 predictions are wrong, which is about where they stop paying.
  static constexpr uint8_t kTrust = 4;
  static constexpr uint8_t kBlame = 7;
  static constexpr uint8_t kMaxDoubt = 64;

  uint8_t doubts_[kSites] = {};
};

}  // namespace ccr::guest
