// Answers each line with a count that it keeps in every kind of memory, or with the first check that failed.
// tests/ops/test_builds.py builds it in many ways, with callbacks or, given WITH_MAIN, as a server.
#include <ccr/guest.h>
#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>
#include <malloc.h>
#include <netinet/in.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <cstring>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

namespace {

constexpr size_t kFrontOfHeap = size_t{10} << 20;  // from the arguments, which lie before it

std::vector<long*> make_counts() {
  const volatile size_t odd = 48;
  void* aligned = nullptr;
  if (posix_memalign(&aligned, 64, 8) != 0) std::abort();
  std::vector<long*> counts;
  for (void* memory : {malloc(8), calloc(1, 8), realloc(nullptr, 8), aligned_alloc(64, 64), memalign(odd, 8),
                       valloc(8), aligned, operator new(8), static_cast<void*>(strdup("1234567"))}) {
    *counts.emplace_back(static_cast<long*>(memory)) = 0;
  }
  return counts;
}

// Each process fills these pages for itself, so they must not point into the heap.
int find_relro_pointer(dl_phdr_info* program, size_t /*size*/, void* /*unused*/) {
  for (const ElfW(Phdr) & segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
    if (segment.p_type != PT_GNU_RELRO) continue;
    for (const uintptr_t& word :
         std::span(reinterpret_cast<const uintptr_t*>(segment.p_vaddr), segment.p_memsz / 8)) {
      if (word % 16 == 0 && word % (1 << 20) != 0 && word - getauxval(AT_RANDOM) - 1 < kFrontOfHeap)
        return static_cast<int>(reinterpret_cast<uintptr_t>(&word));
    }
  }
  return 0;
}

bool catches() {
  try {
    return std::stoi("x") < 0;
  } catch (const std::invalid_argument&) {
    return true;
  }
}

std::string answer() {
  static const std::vector<long*> counts = make_counts();
  static thread_local long expected = 0;
  ++expected;
  for (long* count : counts) {
    if (++*count != expected || malloc_usable_size(count) < 8) return "allocations";
  }
  void* frames[200];
  if (backtrace(frames, 200) < 3) return "backtrace";
  if (!catches()) return "exceptions";
  if (getenv("ABSENT") != nullptr || getenv("TZ") == nullptr) return "environment";
  if (getauxval(AT_EXECFN) == 0 || getauxval(AT_PLATFORM) == 0) return "auxiliary vector";
  if (dlopen("liboptional.so.1", RTLD_NOW) != nullptr) return "dlopen";
  if (const int at = dl_iterate_phdr(find_relro_pointer, nullptr)) return "pointer at " + std::to_string(at);
  if (mallopt(M_ARENA_MAX, 1) != 1) return "mallopt";
  return std::to_string(expected);
}

}  // namespace

#ifdef WITH_MAIN
int main() {
  const sockaddr_in address{AF_INET, htons(7000)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) + listen(listener, 1) != 0)
    return 1;
  const int client = accept(listener, nullptr, nullptr);
  for (char letter = 0; read(client, &letter, 1) == 1;) {
    if (letter == '\n') dprintf(client, "%s\n", answer().c_str());
  }
  pause();
}
#else
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  if (static_cast<const char*>(data)[size - 1] != '\n') return;
  const std::string text = answer() + "\n";
  ccr_send(conn, text.data(), text.size());
}
#endif
