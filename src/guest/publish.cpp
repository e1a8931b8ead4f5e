// The linker takes this file only for a guest that publishes.
#include <ccr/guest.h>

#include "base/datagram.h"
#include "guest/runtime.h"

void ccr_publish(const char* address, const void* data, size_t size) {
  using namespace ccr;
  constexpr uint8_t kHops = 16;  // enough for a site
  if (size > Datagram::kMaxPayload) guest::die({"called ccr_publish with more than 65000 bytes"});
  uint8_t buffer[kMaxEventData];  // this stack is not state
  uint8_t* const payload = Datagram{kHops, address != nullptr ? address : ""}.write_head(buffer);
  if (size != 0) std::memcpy(payload, data, size);
  guest::runtime().send_event({EventKind::kData, kDatagramConnection, {buffer, payload + size}});
}
