// What a guest process may be started for, in place of serving. Each is ready() once that is done. The last
// two then wait for resume(), put their image on huge pages, and count one turn.
#pragma once

#include <cstdint>

namespace ccr::channel {

enum class Errand : uint32_t {
  kNone,
  kSave,          // parked: calls ccr_on_save, and cannot change the image
  kCloseAndSave,  // the same, once it has closed every connection
  kLoad,          // started: calls ccr_on_load, and publishes what that sends
  kResize,  // parked, on an image whose parts have moved to another size's layout: fits the allocator to it
};

}  // namespace ccr::channel
