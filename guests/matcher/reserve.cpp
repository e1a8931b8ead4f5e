#include "guests/matcher/reserve.h"

#include <cstdlib>

#include "guests/matcher/store.h"

namespace ccr::matcher {
namespace {

void* new_chunk() { return std::aligned_alloc(4096, Reserve::kChunkBytes); }

}  // namespace

Reserve::~Reserve() {
  while (free_chunk()) continue;
}

void Reserve::want_more(size_t bytes) { store(wanted_bytes_, wanted_bytes_ + bytes); }
void Reserve::want_less(size_t bytes) { store(wanted_bytes_, wanted_bytes_ - bytes); }

bool Reserve::refill(size_t spare_bytes) {
  while (held_bytes_ < wanted_bytes_ + spare_bytes) {
    auto* chunk = static_cast<Chunk*>(new_chunk());
    if (chunk == nullptr) return false;
    store(chunk->next, chunks_);
    store(chunks_, chunk);
    store(held_bytes_, held_bytes_ + kChunkBytes);
  }
  return true;
}

void* Reserve::spare_chunk() {
  if (held_bytes_ >= wanted_bytes_ + kChunkBytes) return take_chunk();
  return refill() ? new_chunk() : nullptr;
}

void* Reserve::any_chunk() {
  void* chunk = new_chunk();
  return chunk != nullptr ? chunk : take_chunk();
}

void* Reserve::take_chunk() {
  Chunk* chunk = chunks_;
  if (chunk == nullptr) return nullptr;
  store(chunks_, chunk->next);
  store(held_bytes_, held_bytes_ - kChunkBytes);
  return chunk;
}

bool Reserve::free_chunk() {
  if (chunks_ == nullptr) return false;
  std::free(take_chunk());
  return true;
}

}  // namespace ccr::matcher
