// The copies of pages already sent, which Remus and XBZRLE encode against.
#pragma once

#include <algorithm>
#include <list>

#include "base/mapping.h"
#include "bench/codecs/method.h"

namespace ccr::codecs {

class PageCache {
 public:
  struct Entry {
    uint8_t* contents;  // the caller brings them up to date
    bool hit;
  };

  virtual ~PageCache() = default;
  virtual Entry find(PageNumber page) = 0;
  virtual uint64_t size() const = 0;
};

class LruCache : public PageCache {
 public:
  LruCache(const BaseImage& image, size_t size)
      : storage_(size), by_page_(image.bytes.size() / kPageSize, by_age_.end()) {}

  Entry find(PageNumber page) override {
    auto& slot = by_page_[page];
    const bool hit = slot != by_age_.end();
    if (!hit && by_age_.size() * kPageSize < storage_.size()) {
      slot = by_age_.insert(by_age_.end(), {page, &storage_[by_age_.size() * kPageSize]});
    } else if (!hit) {
      slot = by_age_.begin();
      by_page_[std::exchange(slot->page, page)] = by_age_.end();
    }
    by_age_.splice(by_age_.end(), by_age_, slot);
    return {slot->contents, hit};
  }
  uint64_t size() const override { return storage_.size(); }

 private:
  struct Slot {
    PageNumber page;
    uint8_t* contents;
  };

  Bytes storage_;
  std::list<Slot> by_age_;  // oldest first
  std::vector<std::list<Slot>::iterator> by_page_;
};

// A second copy of all of the guest's memory. It never misses.
class UnlimitedCache : public PageCache {
 public:
  explicit UnlimitedCache(const BaseImage& image)
      : copy_(Mapping::map(-1, image.bytes.size()).value()), size_(image.resident.size() * kPageSize) {
    for (const PageNumber page : image.resident) {
      std::copy_n(&image.bytes[page * kPageSize], kPageSize, copy_.data() + page * kPageSize);
    }
  }

  Entry find(PageNumber page) override { return {copy_.data() + page * kPageSize, true}; }
  uint64_t size() const override { return size_; }

 private:
  Mapping copy_;
  uint64_t size_;
};

}  // namespace ccr::codecs
