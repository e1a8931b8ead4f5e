// Spares a replay the sorting of whole pages. An entry that fills part of a stripe with them stays where it
// is in the log, and is read again when that stripe is built, unless later entries have overwritten it all.
// One thread adds entries; after that, any number may read.
#pragma once

#include <map>

#include "witness/change_sorter.h"
#include "witness/log_reader.h"

namespace ccr::witness {

class DenseIndex {
 public:
  // An entry that has changes for a stripe which no sorter holds. They lie between these two pages.
  struct Run {
    protocol::Index index;
    EntryPlace place;
    PageNumber first;
    PageNumber last;
  };

  class Stripe {
   public:
    const std::vector<Run>& runs() const { return runs_; }  // in the log's order
    // The last run that replaces this page, or 0. No earlier change to the page matters.
    protocol::Index replaced_at(PageNumber page) const {
      return replaced_at_.empty() ? 0 : replaced_at_[page % kPagesPerStripe];
    }
    bool is_replaced_after(protocol::Index index, PageNumber first, PageNumber last) const;

   private:
    friend DenseIndex;
    std::vector<Run> runs_;
    std::vector<protocol::Index> replaced_at_;
  };

  // What a dense entry changes outside its runs goes to `rest`, which no other thread may use meanwhile.
  // Pages that are left out count as replaced after all entries.
  DenseIndex(PageNumber page_count, const PageSets* left_out, ChangeSorter& rest)
      : page_count_(page_count), left_out_(left_out), rest_(rest) {}

  // False if the entry is not dense. All its changes are then left to the caller.
  Result<bool> add(const protocol::Entry& entry, const EntryPlace& place);
  // The same for an entry without its whole pages. False if any of those is needed.
  Result<bool> add_outline(const protocol::Entry& entry);
  // From any thread, with a decoder of its own.
  std::optional<std::span<const codec::Change>> changes_if_pages_are_left_out(
      codec::Decoder& decoder, const protocol::Entry& entry) const;
  const Stripe& stripe(StripeNumber number) const;

 private:
  void note(protocol::Index index, const EntryPlace& place, const codec::Change& change);

  const PageNumber page_count_;
  const PageSets* const left_out_;
  ChangeSorter& rest_;
  codec::Decoder decoder_;
  std::map<StripeNumber, Stripe> stripes_;
};

}  // namespace ccr::witness
