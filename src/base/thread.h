// Starting threads, which a limit on tasks (TasksMax, RLIMIT_NPROC) may refuse at any time.
#pragma once

#include <future>
#include <thread>
#include <vector>

#include "base/error.h"

namespace ccr {

inline tl::unexpected<Error> no_thread(const std::system_error& error) {
  return tl::unexpected(Error{
      fmt::format("cannot start a thread: {} (is there a limit on tasks?)", error.code().message()), EAGAIN});
}

template <typename Function>
Result<std::jthread> start_thread(Function function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error& error) {
    return no_thread(error);
  }
}

template <typename Function>
Result<std::future<std::invoke_result_t<Function>>> start_async(Function function) {
  try {
    return std::async(std::launch::async, std::move(function));
  } catch (const std::system_error& error) {
    return no_thread(error);
  }
}

template <typename Function>
Result<> start_detached_thread(Function function) {
  CCR_TRY(start_thread(std::move(function))).detach();
  return {};
}

// For work that fewer threads can do too: it fails only if none starts.
template <typename Function>
Result<std::vector<std::jthread>> start_threads(size_t wanted, const Function& function) {
  std::vector<std::jthread> threads;
  while (threads.size() < wanted) {
    Result<std::jthread> thread = start_thread(function);
    if (!thread && threads.empty()) return tl::unexpected(thread.error());
    if (!thread) break;
    threads.push_back(std::move(*thread));
  }
  return threads;
}

}  // namespace ccr
