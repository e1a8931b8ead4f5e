#include "base/rope.h"

#include <xxh_x86dispatch.h>

#include <utility>

#include "base/error.h"

namespace ccr {
namespace {

constexpr size_t kCopiedBelow = 4 * kKiB;

}  // namespace

void Rope::share(const Blob& part) {
  if (part.size() < kCopiedBelow) return ccr::append(tail_, part.view());
  shared_size_ += tail_.size() + part.size();
  if (!tail_.empty()) shared_.emplace_back(std::exchange(tail_, {}));
  shared_.push_back(part);
}

void Rope::append(const Rope& other) {
  for (const Blob& part : other.shared_) share(part);
  ccr::append(tail_, other.tail_);
}

std::vector<ByteView> Rope::parts() const {
  std::vector<ByteView> views;
  views.reserve(shared_.size() + 1);
  for (const Blob& part : shared_) views.push_back(part.view());
  if (!tail_.empty()) views.emplace_back(tail_);
  return views;
}

uint64_t Rope::checksum(uint64_t seed) const {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  CCR_CHECK(state && XXH3_64bits_reset_withSeed(state.get(), seed) == XXH_OK);
  for (const ByteView part : parts()) XXH3_64bits_update_dispatch(state.get(), part.data(), part.size());
  return XXH3_64bits_digest(state.get());
}

Bytes Rope::joined() const {
  Bytes whole;
  whole.reserve(size());
  for (const ByteView part : parts()) ccr::append(whole, part);
  return whole;
}

}  // namespace ccr
