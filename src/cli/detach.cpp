#include "cli/detach.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <array>

namespace ccr::cli {

Result<Fd> detach() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return fail_errno("cannot detach");
  const Fd to_child(ends[0]);
  Fd to_parent(ends[1]);
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot detach");
  if (child == 0) {
    ::setsid();
    return to_parent;
  }
  to_parent = {};
  char ready = 0;
  if (::read(to_child.get(), &ready, 1) == 1) ::_exit(0);
  int status = 0;
  ::waitpid(child, &status, 0);
  ::_exit(WIFEXITED(status) && WEXITSTATUS(status) != 0 ? WEXITSTATUS(status) : 1);
}

void report_ready(Fd parent) {
  if (parent) ::send(parent.get(), "y", 1, MSG_NOSIGNAL);
}

}  // namespace ccr::cli
