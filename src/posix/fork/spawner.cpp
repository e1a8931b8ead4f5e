#include "posix/fork/spawner.h"

#include <ccr/uninstrumented.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "guest/own_stacks.h"
#include "guest/runtime.h"
#include "guest/sandbox.h"
#include "posix/fork/child.h"
#include "posix/fork/mailbox.h"

#pragma weak _Fork

// libc's data is in the image, so nothing here calls libc.
namespace ccr::posix {
namespace {

using channel::kImageFd;
using guest::require;
using guest::system_call;

constexpr uintptr_t kParentsImageAddress = 0x5800'0000'0000;
constexpr timespec kLookInterval{0, 10'000'000};  // for a child that has crashed

const guest::Image& image() { return guest::runtime().image(); }

void copy_bytes(void* to, const void* from, size_t size) {
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size) : : "memory");
}

void end_with(long parent) {
  system_call(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (system_call(SYS_getppid) != parent) system_call(SYS_exit, 0);
}

// Reading a hole would give it memory. One that gets data later held zeros at the fork.
const PageBits* find_data() {
  auto* const pages = guest::allocate_private<PageBits>(image().page_count() / 64);
  for (long at = 0; (at = system_call(SYS_lseek, kImageFd, at, SEEK_DATA)) != -ENXIO;) {
    const long end = require(system_call(SYS_lseek, kImageFd, at, SEEK_HOLE), "find its parent's memory");
    for (; at < end; at += kPageSize) pages[at / kPageSize / 64] |= uint64_t{1} << at / kPageSize % 64;
  }
  return pages;
}

void replace_image() {
  require(system_call(SYS_mmap, kParentsImageAddress, image().layout().size, PROT_READ,
                      MAP_FIXED | MAP_PRIVATE | MAP_NORESERVE, kImageFd, 0),
          "map its parent's image");
  const long own = require(system_call(SYS_memfd_create, "ccr-child", 0), "make a child's image");
  require(system_call(SYS_ftruncate, own, image().layout().size), "size a child's image");
  require(system_call(SYS_dup2, own, kImageFd), "place a child's image");
  image().map();
}

// The parent goes on writing meanwhile, and whatever it writes is among the old lines.
void copy_snapshot(const PageBits* has_data, uint64_t* restored) {
  const uintptr_t shift = kParentsImageAddress - reinterpret_cast<uintptr_t>(image().page(0));
  const auto* pages =
      reinterpret_cast<PageBits*>(reinterpret_cast<uintptr_t>(mailbox().snapshot.pages) + shift);
  for (PageNumber first = 0, end = 0; first < image().page_count(); first = std::max(end, first + 1)) {
    const PageNumber limit = std::min<PageNumber>(first + kPagesPerBlock, image().page_count());
    for (end = first; end < limit && has_page(pages, end) && has_page(has_data, end);) ++end;
    if (end == first) continue;
    system_call(SYS_madvise, image().page(first), (end - first) * kPageSize, MADV_POPULATE_WRITE);
    copy_bytes(image().page(first), image().page(first) + shift, (end - first) * kPageSize);
  }
  await_parent(Mailbox::kWantsOldLines);
  RecordLog::Reader lines{mailbox().snapshot.old_lines, 0, shift};
  for (size_t left = mailbox().snapshot.old_line_count; left > 0; --left, lines.offset += sizeof(OldLine)) {
    const auto& line = *reinterpret_cast<const OldLine*>(lines.peek());
    uint64_t& of_page = restored[line.offset / kPageSize];
    const uint64_t bit = uint64_t{1} << line.offset % kPageSize / kLineSize;
    if ((std::exchange(of_page, of_page | bit) & bit) == 0)
      copy_bytes(image().page(0) + line.offset, line.bytes, kLineSize);
  }
}

[[noreturn]] void become_child(long spawner) {
  end_with(spawner);
  system_call(SYS_prctl, PR_SET_NAME, "ccr-child");
  const uint64_t default_action[4] = {};
  for (const int signal : {SIGBUS, SIGSEGV, SIGILL, SIGFPE, SIGTRAP})
    system_call(SYS_rt_sigaction, signal, default_action, nullptr, sizeof(SignalSet));
  const PageBits* const has_data = find_data();
  auto* const restored = guest::allocate_private<uint64_t>(image().page_count());
  replace_image();
  guest::enter_sandbox();
  copy_snapshot(has_data, restored);
  resume_as_child();
}

// What the runtime tells its host, such as its last words, goes nowhere from now on.
void leave_guest() {
  const channel::Setup setup = guest::shared().setup;
  guest::map_at(guest::kChannelAddress, channel::Shared::size_with_digest(image().page_count()), -1,
                "leave its channel");
  guest::shared().setup = setup;
  for (const uint8_t* view : {image().page(0), guest::Image::alias(0)})
    require(system_call(SYS_munmap, view, image().layout().size), "leave its image");
  system_call(SYS_close_range, 0, kImageFd - 1);
  system_call(SYS_close_range, kImageFd + 1, UINT_MAX);
  system_call(SYS_prctl, PR_SET_NAME, "ccr-spawner");
  const rlimit none{};
  system_call(SYS_setrlimit, RLIMIT_CORE, &none);
}

// A child that exits tells its parent so. One whose process exits has met an error of the runtime's.
[[noreturn]] void spawn_on_order() {
  Mailbox& box = mailbox();
  const long own_id = system_call(SYS_getpid);
  guest::arm_life_futex(box.spawners_life);
  long child = 0;
  for (uint32_t obeyed = 0;;) {
    system_call(SYS_futex, &box.order, FUTEX_WAIT, obeyed, child > 0 ? &kLookInterval : nullptr);
    const uint32_t order = box.order.load();
    if (child > 0 && order != obeyed) system_call(SYS_kill, child, SIGKILL);
    if (int status = 0;
        child > 0 && system_call(SYS_wait4, child, &status, order == obeyed ? WNOHANG : 0) != 0) {
      child = 0;
      box.fatal_signal.store(WIFSIGNALED(status) ? WTERMSIG(status) : SIGABRT);
    }
    if (std::exchange(obeyed, order) == order || order % 2 == 0) continue;
    box.turn.store(Mailbox::kChilds);
    child = system_call(SYS_fork);
    if (child == 0) become_child(own_id);
    box.fatal_signal.store(child < 0 ? SIGKILL : 0);
    box.obeyed.store(order);
  }
}

// Not on a stack that is state, which both processes would have.
long start_spawner() {
  const long guest = system_call(SYS_getpid), spawner = system_call(SYS_fork);
  if (spawner != 0) return spawner;
  end_with(guest);
  leave_guest();
  spawn_on_order();
}

}  // namespace

bool has_spawner() { return scratch().mailbox != nullptr; }
bool is_child_started() { return mailbox().order.load() % 2 != 0; }

void start_child_process() {
  mailbox().snapshot = snapshot::parts();
  set_and_wake(mailbox().order, mailbox().order.load() + 1);
}

void end_child_process() {
  if (is_child_started()) set_and_wake(mailbox().order, mailbox().order.load() + 1);
}

}  // namespace ccr::posix

void ccr::guest::layer::before_sandbox() {
  using namespace posix;
  if (_Fork == nullptr || shared().setup.errand != channel::Errand::kNone) return;
  old_lines::prepare();
  scratch().mailbox = allocate_private<Mailbox>(1);
  require(system_call(SYS_mmap, &mailbox(), sizeof(Mailbox), PROT_READ | PROT_WRITE,
                      MAP_FIXED | MAP_SHARED | MAP_ANONYMOUS, -1, 0),
          "map its mailbox");
  require(static_cast<long>(call_on_stack(kSideStackTop, [] { return start_spawner(); })),
          "start its spawner");
}
