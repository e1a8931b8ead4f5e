// A guest whose epochs are a few bytes on the wire, and much work to apply: it changes one byte on each of
// many pages, without rest. It answers each byte with itself.
#include <ccr/guest.h>

#include <cstdlib>

namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kPages = 16384;
constexpr size_t kPagesPerStep = 256;

char* table = nullptr;
size_t next_page = 0;

}  // namespace

void ccr_on_start(int, char**) {
  table = static_cast<char*>(std::calloc(kPages, kPageBytes));
  ccr_set_timer(0);
}

void ccr_on_timer() {
  const auto round = static_cast<char>(1 + next_page / kPages);
  for (size_t step = 0; step < kPagesPerStep; ++step)
    ccr_store(table + next_page++ % kPages * kPageBytes, &round, 1);
  ccr_set_timer(0);
}

void ccr_on_data(ccr_conn conn, const void* data, size_t size) { ccr_send(conn, data, size); }
