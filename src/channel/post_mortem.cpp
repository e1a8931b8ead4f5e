#include "channel/post_mortem.h"

#include <elfutils/libdwfl.h>

#include <memory>

#include "channel/symbols.h"

namespace ccr::channel {
namespace {

constexpr size_t kMaxFrames = 64;
constexpr size_t kMaxProgramSize = kGiB;
constexpr pid_t kThread = 1;
constexpr int kFramePointerRegister = 6;  // in DWARF; the stack pointer is the next

const CrashStack& stack_of(void* argument) { return *static_cast<const CrashStack*>(argument); }

// No search for separate debugging files, which may go to the network.
const Dwfl_Callbacks kFiles{.find_debuginfo = [](auto...) { return -1; }};

const Dwfl_Thread_Callbacks kThreads{
    .next_thread = [](Dwfl*, void* stack, void** thread) -> pid_t {
      return std::exchange(*thread, stack) == nullptr ? kThread : 0;
    },
    .memory_read =
        [](Dwfl*, Dwarf_Addr address, Dwarf_Word* word, void* argument) {
          const CrashStack& stack = stack_of(argument);
          const uint64_t offset = address - stack.first_address();
          const uint64_t page = offset / kPageSize;
          if (page >= CrashStack::kPages || offset % sizeof *word != 0 || (stack.copied >> page & 1) == 0)
            return false;
          std::memcpy(word, stack.pages[page] + offset % kPageSize, sizeof *word);
          return true;
        },
    .set_initial_registers =
        [](Dwfl_Thread* thread, void* argument) {
          const CrashStack& stack = stack_of(argument);
          const std::array<Dwarf_Word, 2> pointers{stack.frame_pointer, stack.stack_pointer};
          ::dwfl_thread_state_register_pc(thread, stack.instruction);
          return ::dwfl_thread_state_registers(thread, kFramePointerRegister, pointers.size(),
                                               pointers.data());
        }};

int add_frame(Dwfl_Frame* frame, void* argument) {
  auto& addresses = *static_cast<std::vector<uint64_t>*>(argument);
  Dwarf_Addr address = 0;
  if (!::dwfl_frame_pc(frame, &address, nullptr)) return DWARF_CB_ABORT;
  addresses.push_back(addresses.empty() ? address : address - 1);  // in the call, not after it
  return addresses.size() < kMaxFrames ? DWARF_CB_OK : DWARF_CB_ABORT;
}

// As far as it gets.
std::vector<uint64_t> unwind(const CrashStack& stack, const Path& program) {
  std::vector<uint64_t> addresses;
  const std::unique_ptr<Dwfl, decltype(&::dwfl_end)> session(::dwfl_begin(&kFiles), ::dwfl_end);
  if (session && ::dwfl_report_elf(session.get(), "guest", program.c_str(), -1, 0, false) != nullptr &&
      ::dwfl_report_end(session.get(), nullptr, nullptr) == 0 &&
      ::dwfl_attach_state(session.get(), nullptr, kThread, &kThreads, const_cast<CrashStack*>(&stack))) {
    ::dwfl_getthread_frames(session.get(), kThread, add_frame, &addresses);
  }
  return addresses;
}

}  // namespace

Remains::Remains(Shared& shared) {
  const CrashStack* left = CrashStack::in(shared);
  if (left->magic == CrashStack::kMagic) stack = *left;
  if (shared.status.activity.load() != static_cast<uint32_t>(EventKind::kData)) return;
  ByteView record(shared.input.at(shared.input.read.load()), InputRing::kMaxRecord);
  // A program with a `main` may be at work on input that has left the ring.
  const std::optional<Event> event = take_event(record);
  if (event && event->connection == shared.status.connection.load() &&
      shared.input.read.load() != shared.input.written.load())
    append(input, event->data);
}

std::vector<std::string> backtrace(const CrashStack& stack, const Path& program) {
  const Symbols symbols(read_file(program, kMaxProgramSize).value_or(Bytes()));
  std::vector<std::string> names;
  for (const uint64_t address : unwind(stack, program)) {
    std::string name = symbols.name_at(address);
    if (name == "main" || name.starts_with("__libc_start")) break;
    if (!name.starts_with("ccr::guest::")) names.push_back(std::move(name));
  }
  return names;
}

}  // namespace ccr::channel
