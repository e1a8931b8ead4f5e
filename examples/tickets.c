// Answers each line with the next number.
#include <ccr/guest.h>
#include <inttypes.h>
#include <stdio.h>

static uint64_t last_ticket;

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  const char* bytes = data;
  for (size_t index = 0; index < size; ++index) {
    if (bytes[index] != '\n') continue;
    char reply[32];
    const int length = snprintf(reply, sizeof reply, "%" PRIu64 "\n", ++last_ticket);
    ccr_send(conn, reply, (size_t)length);
  }
}
