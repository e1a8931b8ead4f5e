// A copy keeps the Spec with which it was made, while `ccr set` changes the record's.
#pragma once

#include "protocol/record/record.h"

namespace ccr::protocol {

// Whether they are from the same side of every upgrade, whatever their settings.
inline bool describe_one_image(const Spec& one, const Spec& other) {
  const auto image = [](const Spec& spec) {
    return std::tie(spec.conversion, spec.program_hash, spec.argv, spec.image_bytes);
  };
  return image(one) == image(other);
}

inline Spec current_spec(const Spec& of_copy, const Record& record) {
  return describe_one_image(of_copy, record.spec) ? record.spec : of_copy;
}

}  // namespace ccr::protocol
