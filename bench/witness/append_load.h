// Drives logs as witness hosts would: a process for each, with appends at random times whatever the disk
// does. It times each from the call to the moment that the event loop sees it durable.
#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <memory>

#include "base/file.h"

namespace ccr::bench {

class Log {
 public:
  virtual ~Log() = default;
  virtual void append() = 0;
  virtual void flush() = 0;
  virtual int wake_fd() const = 0;
  virtual Result<uint64_t> poll() = 0;            // how many appends are durable
  virtual bool is_full() const { return false; }  // appends that fall due meanwhile are skipped
  virtual Result<> finish() { return {}; }
};

struct AppendLoad {
  Path directory;
  int processes = 20;
  double rate = 1500;
  double seconds = 5;

  void add_options(CLI::App& app);
  // Prints one line of figures. `make` gets a path that does not exist yet, and runs in the new process.
  using MakeLog = std::function<Result<std::unique_ptr<Log>>(const Path&)>;
  Result<> run(const MakeLog& make) const;
};

}  // namespace ccr::bench
