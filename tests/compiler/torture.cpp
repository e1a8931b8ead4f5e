// A guest that makes every kind of store, at seeded places, and reports a hash of what results. With
// -DTORTURE_MAIN it is an ordinary program that reads the same commands, and so gives the right answers.
//
//   checked SEED    the kinds that a pass must cover
//   all SEED        those, and the kinds that fault
//   overflow SEED   all, over more pages than the pool holds
//   crash SEED      the same, and then it aborts
//   rehash SEED     overflow, once the callback has come back to its pages so often that they stay open
//   brink SEED      one kind just as the pool fills; any 64 seeds in a row give each, at both places
//   missed          the checked kinds that have faulted
#include <ccr/guest.h>
#include <immintrin.h>

#include <array>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <new>

#include "guest/line_table.h"
#include "guest/system.h"

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kPages = ccr::channel::kPoolPages + 1000;
constexpr size_t kMargin = 4 * kPage;  // no kind writes further than this
constexpr size_t kHotPages = 40;

struct Random {
  uint64_t state;
  uint64_t operator()() {
    state += 0x9e3779b97f4a7c15;
    const uint64_t mixed = (state ^ state >> 30) * 0xbf58476d1ce4e5b9;
    return mixed ^ mixed >> 27;
  }
};

alignas(kPage) uint8_t arena[kPages * kPage + 2 * kMargin];
uint64_t counters[64];
thread_local uint64_t thread_counter;
[[gnu::section("own_section")]] uint64_t in_own_section = 1;
uint64_t observed;  // what loads and results have seen
uint64_t missed_kinds;

template <typename T>
T& as(uint8_t* place) {
  return *reinterpret_cast<T*>(reinterpret_cast<uintptr_t>(place) & -alignof(T));
}

template <typename T>
struct [[gnu::packed]] Unaligned {
  T value;
};
struct [[gnu::packed]] Bits {
  uint64_t low : 3, wide : 58, across : 13, flag : 1, rest : 5;
};
struct Pair {
  uint64_t first, second;
};
template <size_t Size>
using Block = std::array<uint8_t, Size>;
struct Base {
  explicit Base(uint64_t value) : wide(value), narrow(static_cast<uint8_t>(value >> 9)) {}
  uint64_t wide;
  uint8_t narrow;
};
struct Derived : Base {
  uint8_t in_tail_padding[7];
};

[[gnu::noinline]] Pair make_pair(uint64_t value) { return {value, ~value}; }
[[gnu::noinline]] Block<200> make_block(uint64_t value) {
  Block<200> block;
  for (uint8_t& byte : block) byte = static_cast<uint8_t>(value += 0x35);
  return block;
}
[[gnu::noinline]] Pair pair_or_throw(uint64_t value) {
  if (value % 2 == 0) throw value;
  return {value, value};
}

template <typename T>
void scalar(uint8_t* place, uint64_t value) {
  as<Unaligned<T>>(place).value = static_cast<T>(value);
  observed += place[0] + place[sizeof(T) - 1];  // through the other view, at once
}

void misdeclared(uint8_t* place, uint64_t value) { *reinterpret_cast<volatile uint64_t*>(place) = value; }

void globals(uint8_t* /*place*/, uint64_t value) {
  counters[value % std::size(counters)] += value;
  thread_counter += value;
  in_own_section ^= value;
}

void bit_fields(uint8_t* place, uint64_t value) {
  Bits& bits = as<Bits>(place);
  if (value % 3 == 0) bits.wide = value >> 6;
  if (value % 3 == 1) bits.across += value;
  if (value % 3 == 2) bits.flag = !bits.flag;
}

void structures(uint8_t* place, uint64_t value) {
  as<Pair>(place) = make_pair(value);
  new (place + 60) Block<200>(make_block(value));
  as<Block<200>>(place + 300) = make_block(~value);
  as<Block<1000>>(place + 600) = as<Block<1000>>(place + 2000);
  as<Block<48>>(place + 1700) = {};
  static_cast<Base&>(as<Derived>(place + 1800)) = Base(value);
}

template <typename T>
void atomics(uint8_t* place, uint64_t value) {
  const auto at = [place](size_t line) { return &as<T>(place + 64 * line); };
  const auto operand = static_cast<T>(value);
  __atomic_store_n(at(0), operand, __ATOMIC_SEQ_CST);
  observed += __atomic_exchange_n(at(2), operand, __ATOMIC_RELAXED);
  observed += __atomic_fetch_add(at(4), operand, __ATOMIC_RELAXED);
  observed += __atomic_fetch_nand(at(6), operand, __ATOMIC_RELAXED);
  observed += (__atomic_fetch_or(at(8), 4, __ATOMIC_RELAXED) & 4) != 0;
  observed += __atomic_sub_fetch(at(10), operand, __ATOMIC_RELAXED) == 0;
  T expected = *at(12) + value % 2;
  observed +=
      __atomic_compare_exchange_n(at(12), &expected, operand, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
  observed += __sync_val_compare_and_swap(at(14), *at(14), operand);
}

void masked_loop(uint8_t* place, uint64_t value) {
  auto* words = &as<uint32_t>(place);
  for (size_t index = 0; index < value % 200; ++index) {
    if (words[index] % 3 != 1) words[index] = static_cast<uint32_t>(value + index);
  }
}

// The masked stores have a plain form too, so that every build gives the same answers.
void vectors(uint8_t* place, uint64_t value) {
  const __m128i both = _mm_set1_epi64x(static_cast<int64_t>(value));
  _mm_storeu_si128(reinterpret_cast<__m128i*>(place), both);
  _mm_stream_si128(&as<__m128i>(place + 128), both);
#ifdef __AVX512BW__
  _mm512_mask_storeu_epi8(place + 256, value, _mm512_set1_epi8(7));
#else
  for (size_t index = 0; index < 64; ++index) {
    if ((value >> index & 1) != 0) place[256 + index] = 7;
  }
#endif
#ifdef __AVX2__
  _mm256_maskstore_epi64(reinterpret_cast<long long*>(place + 448),
                         _mm256_set_epi64x(static_cast<int64_t>(value), 0, 0, -1), _mm256_set1_epi64x(9));
#else
  as<Unaligned<uint64_t>>(place + 448).value = 9;
  if (value >> 63 != 0) as<Unaligned<uint64_t>>(place + 472).value = 9;
#endif
}

// Keeps many registers, vectors among them, in use across stores that miss.
void live_registers(uint8_t* place, uint64_t value) {
  using Lanes [[gnu::vector_size(64)]] = uint64_t;
  Lanes lanes = Lanes{1, 2, 3, 4, 5, 6, 7, 8} + value;
  uint64_t a = value, b = value * 3, c = value * 5, d = value * 7, e = value * 9, f = value * 11;
  auto real = static_cast<long double>(value >> 40);
  for (size_t step = 0; step < 3; ++step) {
    as<Unaligned<uint64_t>>(place + step * kPage).value = a;
    lanes += lanes << 3 ^ a;
    a += b, b ^= c, c += d, d ^= e, e += f, f ^= a;
    real += 3;
  }
  for (size_t lane = 0; lane < 8; ++lane) observed += lanes[lane];
  observed += a + b + c + d + e + f + static_cast<uint64_t>(real);
}

void bulk(uint8_t* place, uint64_t value) {
  const size_t size = (value >> 8) % (value % 8 == 0 ? 2 * kPage : 300);
  std::memset(place, static_cast<int>(value), size / 2);
  std::memmove(place, place + (value >> 32) % 129 - 64, size);
  std::memmove(place + 3, place, 24);
  std::memmove(place + 100, place + 101, 16);
  std::memcpy(place + size, place, size / 2);
  ccr_store(place + 1, place, size);
}

void sweep(uint8_t* place, uint64_t value) {
  for (size_t index = 0; index < value % (2 * kPage); ++index) place[index] += static_cast<uint8_t>(index);
}

void heap(uint8_t* place, uint64_t value) {
  const size_t size = 1 + value % 3000;
  auto* block = static_cast<uint8_t*>(std::calloc(size, 1));
  block[value % size] = 1;
  auto* grown = static_cast<uint8_t*>(std::realloc(block, 2 * size));
  if (grown == nullptr) std::abort();
  std::memcpy(place, grown, size);
  std::free(grown);
}

void assembly(uint8_t* place, uint64_t value) {
  place[9] = 1;
  asm volatile("xorq %1, %0" : "+m"(as<Unaligned<uint64_t>>(place)) : "r"(value));
  place[3] += 1;
}

void library(uint8_t* place, uint64_t value) {
  char* text = reinterpret_cast<char*>(place);
  std::snprintf(text, 100, "%" PRIu64, value);
  std::strncpy(text + 100, text, 30 + value % 50);
}

void exceptions(uint8_t* place, uint64_t value) {
  try {
    as<Pair>(place) = pair_or_throw(value);
  } catch (const uint64_t thrown) {
    as<uint64_t>(place) = thrown;
  }
}

using Kind = void (*)(uint8_t*, uint64_t);
constexpr Kind kKinds[] = {scalar<uint8_t>,
                           scalar<uint16_t>,
                           scalar<uint32_t>,
                           scalar<uint64_t>,
                           scalar<__uint128_t>,
                           scalar<double>,
                           misdeclared,
                           globals,
                           bit_fields,
                           structures,
                           atomics<uint8_t>,
                           atomics<uint16_t>,
                           atomics<uint32_t>,
                           atomics<uint64_t>,
                           masked_loop,
                           vectors,
                           live_registers,
                           bulk,
                           sweep,
                           heap,
                           assembly,
                           library,
                           exceptions};
constexpr size_t kCheckedKinds = std::size(kKinds) - 3;

#ifdef TORTURE_MAIN
uint64_t faults() { return 0; }
size_t room_in_pool() { return 0; }
#else
uint64_t faults() { return ccr::guest::shared().status.faults; }
size_t room_in_pool() { return ccr::channel::kPoolPages - ccr::guest::shared().undo.dirty_count; }
#endif

// Half of the places are just before the end of a line or a page.
void store_in(size_t page, size_t first_kind, size_t kinds, Random& random) {
  const size_t kind = first_kind + random() % kinds;
  const uint64_t draw = random();
  const size_t offset = draw % 4 == 0   ? kPage - 1 - (draw >> 8) % 16
                        : draw % 4 == 1 ? draw >> 52 | 60
                                        : draw >> 52;
  kKinds[kind](arena + kMargin + page * kPage + offset, random());
}

void store_checked(Random& random) {
  for (size_t step = 0; step < 1000; ++step) {
    const size_t kind = step % kCheckedKinds;
    const uint64_t before = faults();
    store_in(random() % (step % 3 == 0 ? kHotPages : kPages), kind, 1, random);
    if (faults() != before) missed_kinds |= uint64_t{1} << kind;
  }
}

// Makes the pool spill within a kind, at its first page or at its second. Filling it changes no byte.
void store_at_the_brink(Random& random) {
  static_assert(2 * std::size(kKinds) <= 64);
  const size_t step = random.state % (2 * std::size(kKinds));
  for (volatile uint8_t* byte = arena; room_in_pool() > step % 2; byte += kPage) *byte = *byte;
  kKinds[step / 2](arena + (kPages - 4 * step) * kPage - 1, random());
}

void come_back_to_every_page() {
  for (size_t step = 0; step < 4 * kPages; ++step) ++arena[step % kPages * kPage + step / kPages * 64];
}

void store_all(Random& random, bool overflow) {
  for (size_t step = 0; step < (overflow ? kPages : 2000); ++step) {
    store_in(random() % kHotPages, 0, kCheckedKinds, random);
    store_in(overflow ? step : random() % (10 * kHotPages), 0, std::size(kKinds), random);
  }
#ifdef TORTURE_FORGETS_A_LINE
  uint8_t* forgotten = arena + sizeof arena - 1;
  const auto line = reinterpret_cast<uintptr_t>(forgotten) & -ccr::kLineSize;
  // An instrumented store to the table would crash.
  asm volatile("mov %1, (%0)" : : "r"(&ccr::guest::tag_of(line)), "r"(-line) : "memory");
  ++*static_cast<volatile uint8_t*>(forgotten);
#endif
}

uint64_t hash_state() {
  uint64_t hash = observed ^ thread_counter ^ in_own_section;
  for (const uint64_t counter : counters) hash = hash * 31 + counter;
  for (size_t at = 0; at < sizeof arena; at += 8) hash = (hash ^ hash >> 29) * 31 + as<uint64_t>(arena + at);
  return hash;
}

uint64_t obey(const char* line) {
  const std::string_view command(line, std::strcspn(line, " \r\n"));
  if (command == "missed") return missed_kinds;
  Random random{std::strtoull(line + command.size(), nullptr, 10)};
  if (command == "checked") {
    store_checked(random);
  } else if (command == "brink") {
    store_at_the_brink(random);
  } else {
    if (command == "rehash") come_back_to_every_page();
    store_all(random, command != "all");
  }
  if (command == "crash") std::abort();
  return hash_state();
}

}  // namespace

#ifdef TORTURE_MAIN
void ccr_store(void* to, const void* from, size_t size) { std::memmove(to, from, size); }

int main(int argc, char** argv) {
  for (int index = 1; index < argc; ++index) std::printf("%" PRIx64 "\n", obey(argv[index]));
}
#else
// The test sends one short line at a time.
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  char text[64] = {};
  std::memcpy(text, data, std::min(size, sizeof text - 1));
  ccr_send(conn, text, std::snprintf(text, sizeof text, "%" PRIx64 "\n", obey(text)));
}
#endif
