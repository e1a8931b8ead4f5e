// A copy keeps the Spec with which it was made, while `ccr set` changes the record's.
#pragma once

#include "protocol/record/record.h"

namespace ccr::protocol {

// The record's, unless the copy's image is from another side of an upgrade.
inline Spec current_spec(const Spec& of_copy, const Record& record) {
  const auto image = [](const Spec& spec) {
    return std::tie(spec.conversion, spec.program_hash, spec.image_bytes);
  };
  return image(of_copy) == image(record.spec) ? record.spec : of_copy;
}

}  // namespace ccr::protocol
