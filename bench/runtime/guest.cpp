// The runtime benchmark's guest. Its argument is how many bytes to make resident.
#include <ccr/guest.h>

#include <cstring>

#include "base/page.h"
#include "bench/runtime/work.h"

namespace {

using namespace ccr;
using bench::Work;

uint8_t* memory;
size_t memory_size;
size_t next_page;
bench::Random random_numbers;

void store(Work work) {
  const uint64_t value[2] = {random_numbers.next(), random_numbers.next()};
  if (work == Work::kSequentialStores) {
    std::memcpy(memory + next_page++ * kPageSize % memory_size, value, sizeof value);
  } else if (uint8_t* line = memory + value[0] * kLineSize % memory_size; work == Work::kPlainStores) {
    std::memcpy(line, value, sizeof value);
  } else {
    ccr_store(line, value, sizeof value);
  }
}

}  // namespace

void ccr_on_start(int /*argc*/, char** argv) {
  memory_size = std::strtoull(argv[1], nullptr, 10);
  memory = static_cast<uint8_t*>(std::malloc(memory_size));
  std::memset(memory, 1, memory_size);
}

void ccr_on_data(ccr_conn conn, const void* data, size_t /*size*/) {
  bench::Request request{};
  std::memcpy(&request, data, sizeof request);
  uint64_t heap_size = 0;
  if (request.work == Work::kChurn) {
    heap_size = bench::churn(request);
  } else {
    for (uint64_t page = 0; page < request.count; ++page) store(request.work);
  }

  ccr_send(conn, &heap_size, sizeof heap_size);
}
