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

// For going on from a copy of any age. Its settings may have been withdrawn, and its ports given to another.
inline Spec with_image_of(const Spec& of_copy, Spec settings) {
  if (describe_one_image(of_copy, settings)) return settings;
  const auto image = [](auto& spec) {
    return std::tie(spec.conversion, spec.program_hash, spec.argv, spec.image_bytes, spec.heap_bytes,
                    spec.cpu_features, spec.streams);
  };
  image(settings) = image(of_copy);
  return settings;
}

}  // namespace ccr::protocol
