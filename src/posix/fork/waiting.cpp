#include "posix/fork/waiting.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include "posix/base/calls.h"
#include "posix/descriptors/file.h"
#include "posix/fork/child.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

constinit Lazy<Map<int, int>> zombies;  // the status of each
constinit Lazy<std::shared_ptr<File>> endings;

siginfo_t describe_end(int id, int status) {
  siginfo_t info = make_signal(SIGCHLD, WIFEXITED(status) ? CLD_EXITED : CLD_KILLED);
  info.si_pid = id;
  info.si_status = WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status);
  return info;
}

// Returns its id. All children are of the program's own group.
long await_child(int id, int options, int& status) {
  const bool takes_any = id == -1 || id == 0 || id == -process_id();
  for (;;) {
    if (const auto found = takes_any ? zombies->begin() : zombies->find(id); found != zombies->end()) {
      std::tie(id, status) = *found;
      if ((options & WNOWAIT) == 0) zombies->erase(found);
      return id;
    }
    if (running_child() == 0 || (!takes_any && id != running_child())) return -ECHILD;
    if ((options & WNOHANG) != 0) return note_fruitless_call(), 0;
    if (!*endings) *endings = make<File>();
    // The end comes before its SIGCHLD.
    if (current_thread().interrupted) return block(kNever);
    (*endings)->wait(kAnyEvent, kNever);
  }
}

long wait_by_id(int id, int* status, int options, rusage* usage) {
  int found = 0;
  const long result = await_child(id, options, found);
  if (result > 0 && status != nullptr) *status = found;
  if (result > 0 && usage != nullptr) *usage = {};
  return result;
}

long wait_by_kind(int kind, int id, siginfo_t* info, int options) {
  if (kind > P_PGID || (options & WEXITED) == 0) return refuse_variant(EINVAL, options);
  int status = 0;
  const long result = await_child(kind == P_ALL ? -1 : kind == P_PID ? id : -id, options, status);
  if (result >= 0 && info != nullptr)
    *info = result != 0 ? describe_end(static_cast<int>(result), status) : siginfo_t{};
  return std::min(result, 0L);
}

}  // namespace

void note_childs_end(int id, int wait_status) {
  if (wants_zombies()) zombies->emplace(id, wait_status);
  if (*endings) (*endings)->changed();
  send_signal(describe_end(id, wait_status));
}

bool is_zombie(int id) { return zombies->contains(id); }

void define_wait_calls() {
  define(SYS_wait4, wait_by_id, AfterSignal::kRestarts);
  define(SYS_waitid, wait_by_kind, AfterSignal::kRestarts);
}

}  // namespace ccr::posix
