// Huge pages for an empty image that a guest is about to fill while clients wait. Getting memory is the
// slowest part of that, and can be done beforehand. See journal/upgrade.md.
#pragma once

#include "image/page_sizes.h"

namespace ccr::image {

class Reservation {
 public:
  Reservation(std::unique_ptr<MappedImage> target, HugeRun run);

  void make() { sizes_.reserve(run_); }      // blocks
  void cancel() { sizes_.stop_guessing(); }  // from any thread
  // Once nothing writes the image: gives back what was not needed. Its contents stay the same.
  Result<> trim();

 private:
  const std::unique_ptr<MappedImage> target_;
  const HugeRun run_;
  PageSizes sizes_;
};

}  // namespace ccr::image
