// An allocator hands out a page's objects in order, so the pointers in new objects never repeat, though the
// steps between them do. Each word that may be a pointer has its place in a page replaced by the step from
// the last pointer into that page. Pure functions, which undo each other on any bytes.
#pragma once

#include "base/bytes.h"

namespace ccr::codec {

bool has_pointers(const uint8_t* page);  // by a sample

// The size is a multiple of 8.
void pointers_to_steps(std::span<uint8_t> bytes);
void steps_to_pointers(std::span<uint8_t> bytes);

}  // namespace ccr::codec
