// Places for records of one type, cut from the chunks that it is given. A place never moves, and a chunk is
// kept for as long as the pool.
#pragma once

#include <cstdlib>
#include <utility>

#include "guests/matcher/reserve.h"
#include "guests/matcher/store.h"

namespace ccr::matcher {

template <typename Record>
class Pool {
 public:
  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() {
    for (Link* list : {begun_chunks_, new_chunks_}) {
      while (list != nullptr) std::free(std::exchange(list, list->next));
    }
  }

  size_t available() const { return available_; }

  // Takes a chunk from the Reserve. False if that is null.
  bool add(void* chunk) {
    if (chunk == nullptr) return false;
    push(new_chunks_, chunk);
    store(available_, available_ + kPlaces - 1);  // the first links the chunks
    return true;
  }

  // A place with any contents, or null if none is available.
  Record* take() {
    if (available_ == 0) return nullptr;
    store(available_, available_ - 1);
    if (free_ != nullptr) return pop(free_);
    if (unused_ == end_) {
      Record* chunk = pop(new_chunks_);
      push(begun_chunks_, chunk);
      store(unused_, chunk + 1);
      store(end_, chunk + kPlaces);
    }
    store(unused_, unused_ + 1);
    return unused_ - 1;
  }

  void give_back(Record& place) {
    push(free_, &place);
    store(available_, available_ + 1);
  }

 private:
  static constexpr size_t kPlaces = Reserve::kChunkBytes / sizeof(Record);

  struct [[gnu::may_alias]] Link {
    Link* next;
  };

  static void push(Link*& list, void* place) {
    auto* link = static_cast<Link*>(place);
    store(link->next, list);
    store(list, link);
  }

  static Record* pop(Link*& list) {
    Link* link = list;
    store(list, link->next);
    return reinterpret_cast<Record*>(link);
  }

  size_t available_ = 0;
  Link* free_ = nullptr;
  Record* unused_ = nullptr;
  Record* end_ = nullptr;
  Link* begun_chunks_ = nullptr;
  Link* new_chunks_ = nullptr;
};

}  // namespace ccr::matcher
