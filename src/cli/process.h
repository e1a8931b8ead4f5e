// The processes of a local cluster. The main thread calls: a child ends when the thread that started it does.
#pragma once

#include <vector>

#include "base/file.h"
#include "base/time.h"

namespace ccr::cli {

// A handle that never comes to mean another process, although process ids are reused.
class Process {
 public:
  Process() = default;  // acts as one that has ended
  // In a process group of its own, with its output appended to `log`.
  static Result<Process> spawn(const std::vector<std::string>& argv, const Path& log);
  static Process adopt(int pid);

  int pid() const { return pid_; }
  bool has_ended(Time deadline = {}) const;  // waits until then, and reaps a child
  void signal(int number) const;             // its whole group, if it leads one

 private:
  int pid_ = 0;
  Fd handle_;
};

std::vector<std::string> arguments_of(int pid);  // empty if it has gone, or is another user's
std::vector<int> running_pids();

}  // namespace ccr::cli
