// An upgrade that keeps the heap. The old program saves only its roots, and the new one starts on an image
// that has the old allocator's tables, but none of the heap's contents. It allocates only in the zeros at
// the old heap's end, so the host can lay what it wrote over the old image. See docs/formats/upgrade.md.
#include <ccr/guest.h>

#include "guest/runtime.h"

#pragma weak ccr_on_save_roots
#pragma weak ccr_on_load_roots

namespace ccr::guest {
namespace {

// Rises with any change to what the allocator's state and tables mean.
constexpr uint64_t kHeapVersion = 1;

static_assert(std::string_view(channel::kRootsNoteName) == "ccr-roots");
asm(R"(
  .pushsection .note.ccr, "a", @note
  .weak ccr_on_save_roots, ccr_on_load_roots
  .p2align 2
  .long 10, 8, 1
  .asciz "ccr-roots"
  .p2align 2
  .long ccr_on_save_roots, ccr_on_load_roots
  .popsection
)");

constexpr char kNeedsUnusedHeap[] =
    "has too little of its heap free at the end, and needs more --memory to keep it";

Heap::State old_lists;  // while the new program starts

struct HeapFormat {
  uint64_t version;
  uint64_t state_offset;
  uint64_t state_size;
  uint64_t address;

  bool operator==(const HeapFormat&) const = default;
};

HeapFormat format_of(const Image& image, size_t state_offset) {
  return {kHeapVersion, state_offset, sizeof(Heap::State),
          reinterpret_cast<uintptr_t>(image.at<uint8_t>(image.layout().heap))};
}

}  // namespace

char** Runtime::lasting_arguments(std::span<char*> argv) {
  if (ccr_on_save_roots == nullptr) return argv.data();
  size_t size = (argv.size() + 1) * sizeof(char*);
  for (const std::string_view argument : argv) size += argument.size() + 1;
  auto** const copy = static_cast<char**>(heap_.allocate_zeroed(size));
  if (copy == nullptr) die({"has no memory for its arguments"});
  char* text = reinterpret_cast<char*>(copy + argv.size() + 1);
  for (size_t index = 0; index < argv.size(); ++index) {
    copy[index] = text;
    text += std::string_view(argv[index]).copy(text, size) + 1;
  }
  return copy;
}

// Only once it serves, since a saved state may have filled a heap of this size.
void Runtime::keep_room_for_next_program() {
  if (ccr_on_save_roots != nullptr) heap_.pages().keep_end_unused();
}

void Runtime::save_roots() {
  stream_.put(format_of(image_, offsetof(State, heap)));
  ccr_on_save_roots();
}

// Before libc's first allocation. The host has copied the runtime's page, of which only the allocator's part
// stays.
void Runtime::set_old_heap_aside() {
  auto* const bytes = reinterpret_cast<uint8_t*>(const_cast<State*>(&state_));
  std::fill(bytes, bytes + offsetof(State, heap), 0);
  std::fill(bytes + offsetof(State, heap) + sizeof(Heap::State), bytes + channel::kGenerationOffset, 0);
  if (!heap_.set_aside(shared().setup.former_heap_pages, old_lists)) die({kNeedsUnusedHeap});
  const auto first = static_cast<PageNumber>(image_.layout().heap / kPageSize);
  const size_t size = heap_.pages().pages_set_aside() * kPageSize;
  for (const uint8_t* view : {image_.page(first), Image::alias(first)})
    require(system_call(SYS_mprotect, view, size, PROT_NONE, kOwnCallMark), "hide the old heap");
}

void Runtime::load_roots(int argc, char** argv) {
  if (stream_.take<HeapFormat>() != format_of(image_, offsetof(State, heap)))
    die({"has a runtime whose heap is not laid out as the old program's"});
  ccr_on_load_roots(argc, argv);
}

// Whoever was refused memory may go on without it for good, as libstdc++ does without its pool for
// exceptions.
void Runtime::take_old_heap_back() {
  if (shared().status.heap.refusals.load() != 0) die({kNeedsUnusedHeap});
  heap_.take_back(old_lists);
  old_lists = {};
}

}  // namespace ccr::guest
