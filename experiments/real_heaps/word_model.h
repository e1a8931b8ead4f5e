// An arithmetic coder of a heap's 8-byte words. It lost to pointers as steps by its time: see
// journal/dense-guests.md. Only the encoder was written.
#pragma once

#include "base/bytes.h"

namespace ccr::experiment {

size_t size_as_modelled_words(ByteView pages);

}  // namespace ccr::experiment
