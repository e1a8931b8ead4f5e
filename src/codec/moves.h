// Finds the bytes that shifted within a page, as when an entry goes into a sorted array. Pure functions.
#pragma once

#include <vector>

#include "codec/patch.h"

namespace ccr::codec {

// Copies from the old page, whatever earlier moves wrote.
struct Move {
  uint16_t to;
  uint16_t from;
  uint16_t size;

  bool in_page() const { return size_t{to} + size <= kPageSize && size_t{from} + size <= kPageSize; }
};

inline constexpr size_t kMaxMoves = kLinesPerPage;

// Replaces `moves` with those that repair enough of `difference` to pay for themselves.
void find_moves(const uint8_t* before, const uint8_t* after, const Difference& difference,
                std::vector<Move>& moves);

// `page` starts as a copy of `before`. Every move is in_page().
void apply_moves(std::span<const Move> moves, const uint8_t* before, uint8_t* page);

}  // namespace ccr::codec
