// Starting threads, which a limit on tasks (TasksMax, RLIMIT_NPROC) may refuse at any time.
#pragma once

#include <future>
#include <memory>
#include <thread>
#include <vector>

#include "base/shortage.h"

namespace ccr {

inline tl::unexpected<Error> no_thread(const std::system_error& error) {
  const Error refused{
      fmt::format("cannot start a thread: {} (is there a limit on tasks?)", error.code().message()), EAGAIN};
  note_shortage(Resource::kThreads, refused.message);
  return tl::unexpected(refused);
}

// For an object whose members start a thread or make a net::Loop, which throw if the system refuses.
template <typename T, typename... Arguments>
Result<std::unique_ptr<T>> construct(Arguments&&... arguments) {
  try {
    return std::make_unique<T>(std::forward<Arguments>(arguments)...);
  } catch (const std::system_error& error) {
    if (error.code().value() == EAGAIN) return no_thread(error);
    errno = error.code().value();
    return noted(fail_errno("cannot make an event loop"));
  }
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
