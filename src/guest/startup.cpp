// How a guest process begins. The linker sends two of libc's first calls here, so that libc starts with its
// globals, its thread block, its arguments and its heap already in the image. A parked guest lets libc start
// in scratch memory, for the sake of what is not state (relocations and the vDSO), and then maps the image
// over it. The thread block has the same address in both, so the thread pointer stays right.
#include <dlfcn.h>
#include <link.h>
#include <linux/futex.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <cstdio>
#include <new>

#include "compiler/wrapping.h"
#include "guest/own_stacks.h"
#include "guest/runtime.h"
#include "guest/sandbox.h"

// NOLINTBEGIN(bugprone-reserved-identifier): the linker and libc chose these names
extern "C" {
using Main = int (*)(int, char**, char**);
extern const Elf64_Ehdr __ehdr_start;
int __real___libc_start_main(Main main, int argc, char** argv, void* init, void* fini, void* loader_fini,
                             void* stack_end);
}

namespace ccr::guest {
namespace {

// The note that inspect_program reads. Only the linker knows which callbacks the guest defines.
static_assert(channel::kGuestVersion == 3 && std::string_view(channel::kNoteName) == "ccr");
asm(R"(
  .pushsection .note.ccr, "a", @note
  .weak ccr_on_save, ccr_on_load, ccr_posix_entry, _Fork, ccr_on_restore, ccr_connect
  .p2align 2
  .long 4, 28, 1
  .asciz "ccr"
  .long __ccr_guest_version, ccr_on_save, ccr_on_load, ccr_posix_entry, _Fork, ccr_on_restore, ccr_connect
  .popsection
)");

std::span<const Elf64_Phdr> own_segments() {
  const auto headers = reinterpret_cast<uintptr_t>(&__ehdr_start) + __ehdr_start.e_phoff;
  return {reinterpret_cast<const Elf64_Phdr*>(headers), __ehdr_start.e_phnum};
}

Image this_image() {
  return {channel::read_segments(own_segments(), channel::kGuestVersion), shared().setup.heap_bytes};
}

void join_host(const char* program_name) {
  channel::Setup setup{};
  system_call(SYS_pread64, channel::kChannelFd, &setup, sizeof setup, 0);
  if (setup.magic != channel::kChannelMagic) {
    print({program_name, ": this is a ccr guest; run it with `ccr create`\n"});
    system_call(SYS_exit, 2);
  }
  map_at(kChannelAddress, system_call(SYS_lseek, channel::kChannelFd, 0, SEEK_END), channel::kChannelFd,
         "map its channel");
  system_call(SYS_close, channel::kChannelFd);
  system_call(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (system_call(SYS_getppid) != setup.host_pid) die({"outlived its host"});
  system_call(SYS_prctl, PR_SET_TIMERSLACK, 1);
}

// GCC puts code on the stack for a nested function. A thread's stack is part of the image, so all of that may
// run.
void allow_code_on_stacks_if_asked() {
  for (const Elf64_Phdr& segment : own_segments()) {
    if (segment.p_type == PT_GNU_STACK && (segment.p_flags & PF_X) != 0)
      system_call(SYS_personality, READ_IMPLIES_EXEC);
  }
}

// Copies what the kernel put on the stack: argv, the environment and the auxiliary vector, in that order.
// Strings are packed downward from the end of the area.
char** copy_arguments(char** from, const Image& image) {
  char** const argv = image.at<char*>(image.layout().arguments);
  char* text = image.at<char>(image.layout().runtime);
  const auto keep = [&text](const volatile char* bytes, size_t size) {  // volatile: memcpy does not work yet
    while (size > 0) *--text = bytes[--size];
    return text;
  };
  char** to = argv;
  for (int list = 0; list < 2; ++list, ++from, ++to) {
    for (; *from != nullptr; ++from, ++to) {
      const volatile char* end = *from;
      while (*end++ != '\0') continue;
      *to = keep(*from, end - *from);
    }
  }
  auto* kept = reinterpret_cast<Elf64_auxv_t*>(to);
  for (auto* entry = reinterpret_cast<Elf64_auxv_t*>(from); entry->a_type != AT_NULL; ++entry) {
    uint64_t value = entry->a_un.a_val;  // three point into the stack
    if (entry->a_type == AT_EXECFN) value = reinterpret_cast<uintptr_t>(argv[0]);
    if (entry->a_type == AT_PLATFORM) value = reinterpret_cast<uintptr_t>("x86_64");
    if (entry->a_type == AT_RANDOM)
      value = reinterpret_cast<uintptr_t>(keep(reinterpret_cast<char*>(value), 16));
    *kept++ = {entry->a_type, {value}};
  }
  return argv;
}

// Each process has the vDSO elsewhere. libc has found its functions by now, and keeps those addresses outside
// the state. But its list of loaded objects and the auxiliary vector are state.
void forget_vdso(char** environment) {
  dl_find_object program{};
  if (::_dl_find_object(reinterpret_cast<void*>(&forget_vdso), &program) != 0)
    die({"has a libc that does not know it"});
  program.dlfo_link_map->l_next = nullptr;
  while (*environment++ != nullptr) continue;
  for (auto* entry = reinterpret_cast<Elf64_auxv_t*>(environment); entry->a_type != AT_NULL; ++entry) {
    if (entry->a_type == AT_SYSINFO_EHDR) *entry = {AT_IGNORE, {0}};
  }
}

// A host of 0.5.0 sets GLIBC_TUNABLES, which libc replaces by a copy that may lie outside the image.
void forget_tunables(char** environment) {
  for (; *environment != nullptr; ++environment) {
    if (reinterpret_cast<uintptr_t>(*environment) >= kAliasAddress)
      *environment = const_cast<char*>("GLIBC_TUNABLES=");
  }
}

// libc has started, and no constructor has run.
void before_constructors(int /*argc*/, char** /*argv*/, char** environment) {
  Runtime& runtime = started_runtime();
  const bool parked = shared().setup.parked != 0;
  arm_life_futex(shared().status.life);
  forget_vdso(environment);
  forget_tunables(environment);
  if (!has_layer()) handle_signals();  // the layer needed them earlier
  libc::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
  const channel::Errand errand = shared().setup.errand;
  const bool saves = channel::saves(errand);
  if (has_layer()) layer::before_sandbox();
  if (shared().setup.has_files != 0) runtime.files().map();
  if (parked) runtime.image().map(saves);
  runtime.image().watch();
  enter_sandbox();
  if (saves) runtime.save();
  if (errand == channel::Errand::kResize) runtime.resize();
  if (parked) runtime.park();
  if (channel::loads(errand)) runtime.begin_load();
  if (has_layer()) layer::become_first_thread();
}
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kBeforeConstructors = &before_constructors;

}  // namespace

// The kernel marks the futex as the process begins to exit, long before its memory is gone. This also takes
// the place of libc's list, and of its wish to be told of the exit: both would write to the image.
void arm_life_futex(std::atomic<uint32_t>& life) {
  struct List {
    robust_list_head head;
    robust_list entry;
  };
  List& list = *allocate_private<List>(1);
  list.head.list.next = &list.entry;
  list.entry.next = &list.head.list;
  list.head.futex_offset = reinterpret_cast<intptr_t>(&life) - reinterpret_cast<intptr_t>(&list.entry);
  life.store(static_cast<uint32_t>(system_call(SYS_set_tid_address, nullptr)));
  require(system_call(SYS_set_robust_list, &list.head, sizeof list.head), "arm its robust futex");
}

void make_runtime() {
  new (process().runtime) Runtime(this_image());
  process().has_runtime = true;
  if (shared().setup.errand == channel::Errand::kLoadRoots) runtime().set_old_heap_aside();
}

extern "C" {

int __wrap___libc_start_main(Main main, int argc, char** argv, void* init, void* fini, void* loader_fini,
                             void* /*stack_end*/) {
  join_host(argv[0]);
  allow_code_on_stacks_if_asked();
  map_at(compiler::kLineTableAddress, sizeof(LineTable), -1, "map the runtime's memory");
  map_at(kPrivateAddress, sizeof(Process), -1, "map the runtime's memory");
  const Image image = this_image();
  if (shared().setup.parked != 0) {
    image.map_scratch();
  } else {
    image.move_globals_in(own_segments());
  }
  map_stacks();
  start_on_stack(shared().setup.parked != 0 ? kMainStackTop : first_stack_top(), [&] {
    __real___libc_start_main(main, argc, copy_arguments(argv, image), init, fini, loader_fini,
                             reinterpret_cast<void*>(first_stack_top()));
  });
}

// Where libc gets its thread block, which it would otherwise take from brk.
void* __wrap__dl_early_allocate(size_t size) {
  const Image image = this_image();
  const uint64_t offset = image.layout().thread_block + process().early_bytes;
  if (offset + size > image.layout().arguments) die({"has a libc that needs too much memory to start"});
  process().early_bytes += channel::round_up(size, kLineSize);
  return image.at<void>(offset);
}

CCR_WAY_TO_OWN(exit);
CCR_WAY_TO_OWN(__assert_fail);
CCR_WAY_TO_OWN(__fortify_fail);
CCR_WAY_TO_OWN(__libc_fatal);

// Only a program with a `main` runs destructors.
[[noreturn]] void __real_exit(int status);
[[noreturn]] void __ccr_exit(int status) {
  if (has_layer() && !layer::is_crash(status)) {
    layer::before_destructors();
    __real_exit(status);
  }
  libc::fflush(has_layer() ? stdout : nullptr);  // a thread that reads stdin never lets go of its lock
  die(channel::LastWords::Cause::kExit, status);
}

// libc's own would map memory for their messages, and be reported for that.
[[noreturn]] void __ccr___assert_fail(const char* condition, const char* file, unsigned line, const char*) {
  char digits[16] = {};
  std::to_chars(digits, digits + sizeof digits, line);
  die({"failed the assertion `", condition, "` at ", file, ":", digits});
}

// Where assert_perror ends. To link its own function in every guest would bring in libc's __assert_fail.
[[noreturn]] void __wrap___assert_fail_base(const char*, const char*, const char* file, unsigned line,
                                            const char*) {
  __ccr___assert_fail("assert_perror", file, line, nullptr);
}

[[noreturn]] void __ccr___fortify_fail(const char* finding) {
  print({"*** ", finding, " ***: terminated\n"});
  die({"was aborted by libc: ", finding});
}

}  // extern "C"
}  // namespace ccr::guest
// NOLINTEND(bugprone-reserved-identifier)
