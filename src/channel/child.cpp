#include "channel/child.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/thread.h"
#include "channel/launch.h"

namespace ccr::channel {
namespace {

Result<Fd> own(int fd, std::string_view what) {
  if (fd < 0) return noted(fail_errno("make the guest's {}", what));
  return Fd(fd);
}

Result<PageNumber> count_pages(const GuestOptions& options) {
  if (options.heap_bytes == 0 || options.heap_bytes > kMaxHeapSize) {
    return fail("a guest's memory must be above 0 and at most {} GiB", kMaxHeapSize / kGiB);
  }
  struct stat image{};
  if (::fstat(options.image_fd, &image) != 0) return fail_errno("inspect the guest's image");
  return static_cast<PageNumber>(image.st_size / kPageSize);
}

}  // namespace

Result<std::unique_ptr<Child>> Child::spawn(const GuestOptions& options, bool parked,
                                            const std::vector<std::string>& arguments) {
  std::unique_ptr<Child> child(new Child);
  child->page_count_ = CCR_TRY(count_pages(options));
  child->image_ = CCR_TRY(own(::fcntl(options.image_fd, F_DUPFD_CLOEXEC, 0), "descriptors"));
  child->wake_ = CCR_TRY(own(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
  const Fd channel = CCR_TRY(child->make_channel(options, parked));

  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return noted(fail_errno("make the guest's log pipe"));
  child->log_ = Fd(ends[0]);
  const Fd log(ends[1]);
  ::fcntl(child->log_fd(), F_SETFL, O_NONBLOCK);

  child->pid_ = CCR_TRY(launch(options.program, arguments,
                               {log.get(), log.get(), child->wake_fd(), child->image_fd(), channel.get(),
                                options.stream_fd, options.files_fd}));
  child->process_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, child->pid_, 0)));
  return child;
}

Result<Fd> Child::make_channel(const GuestOptions& options, bool parked) {
  Fd memory = CCR_TRY(own(::memfd_create("ccr-channel", MFD_CLOEXEC | MFD_ALLOW_SEALING), "channel"));
  const size_t size = Shared::size_with_digest(page_count_);
  if (::ftruncate(memory.get(), static_cast<off_t>(size)) != 0 ||
      ::fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    return fail_errno("size the guest's channel");
  }
  channel_ = std::make_shared<Mapping>(CCR_TRY(Mapping::map(memory.get(), size)));
  shared().setup = {kChannelMagic,         options.heap_bytes,        ::getpid(),  parked, options.errand,
                    options.files_fd >= 0, options.former_heap_pages, options.port};
  shared().control.unfilled_blocks.store(options.unfilled_blocks);
  shared().control.unix_offset_ns.store(options.unix_offset.count());
  return memory;
}

Child::~Child() {
  if (pid_ == 0) return;
  kill();
  // These may be the last references to gigabytes of memory.
  const auto reap = [pid = pid_] {
    while (::waitpid(pid, nullptr, 0) < 0 && errno == EINTR) continue;
  };
  if (!start_detached_thread([reap, image = std::move(image_), channel = std::move(channel_)] { reap(); }))
    reap();
}

// The process is reaped only after this object is gone, so its id cannot have been reused.
void Child::kill() const { ::kill(pid_, SIGKILL); }
void Child::undo_stop() const { ::kill(pid_, SIGCONT); }

void Child::wake(uint32_t reasons) const {
  if (claim_wake(shared().guest_sleeps, reasons)) ::syscall(SYS_futex, &shared().guest_sleeps, FUTEX_WAKE, 1);
}

bool Child::is_dying() const {
  const Status& status = shared().status;
  return (status.life.load() & FUTEX_OWNER_DIED) != 0 ||
         status.last_words.cause.load() != LastWords::Cause::kNone;
}

// waitid takes the lock of the machine's list of tasks. Behind a core that was stolen while it started or
// ended any thread, a copy's loop would stand still (bug 16700). Asking the descriptor takes no lock.
std::optional<std::string> Child::exit_description() const {
  pollfd ended{.fd = process_.get(), .events = POLLIN};
  if (process_ && ::poll(&ended, 1, 0) == 0) return std::nullopt;
  siginfo_t info{};
  if (::waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid == 0) return std::nullopt;
  if (info.si_code == CLD_EXITED) return fmt::format("exited with status {}", info.si_status);
  return "was killed by " + describe_signal(info.si_status);
}

std::string describe_signal(int number) {
  const char* name = ::sigabbrev_np(number);
  if (name == nullptr) return fmt::format("signal {}", number);
  return fmt::format("SIG{} ({})", name, ::sigdescr_np(number));
}

}  // namespace ccr::channel
