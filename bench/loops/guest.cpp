// Runs the tight loop that a request names, once, and answers with the nanoseconds that it took.
#include <ccr/guest.h>

#include <algorithm>
#include <chrono>
#include <string>

namespace {

constexpr size_t kCount = 16384;

uint32_t keys[kCount / 16];
float sums[kCount], terms[kCount];
uint32_t buckets[256];

uint32_t next(uint32_t& seed) { return seed = seed * 1664525 + 1013904223; }

[[gnu::noinline]] void sort(uint32_t seed) {
  for (uint32_t& key : keys) key = next(seed);
  std::ranges::sort(keys);
}

[[gnu::noinline]] void multiply_add(uint32_t seed) {
  for (size_t index = 0; index < kCount; ++index)
    terms[index] = static_cast<float>((seed + static_cast<uint32_t>(index)) & 255);
  for (size_t index = 0; index < kCount; ++index) sums[index] += 0.5F * terms[index];
}

[[gnu::noinline]] void histogram(uint32_t seed) {
  for (size_t index = 0; index < kCount; ++index) ++buckets[next(seed) >> 24];
}

}  // namespace

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  const std::string_view name(static_cast<const char*>(data), size);
  const auto start = std::chrono::steady_clock::now();
  const auto seed = static_cast<uint32_t>(start.time_since_epoch().count());
  (name == "sort" ? sort : name == "histogram" ? histogram : multiply_add)(seed);
  const std::string reply = std::to_string((std::chrono::steady_clock::now() - start).count());
  asm volatile("" : : "r"(sums), "r"(buckets), "r"(keys) : "memory");  // or nothing would read them
  ccr_send(conn, reply.data(), reply.size());
}
