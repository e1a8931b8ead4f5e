// Kept-alive sessions with etcd, of which only so many are in use at once. Any thread may call.
//
// When a host with hundreds of workloads dies, each of them calls at the same moment. Unbounded, those calls
// slow etcd until all are repeated and time out, which slows it further.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "directory/http.h"

namespace ccr::directory {

class SessionPool {
 public:
  static constexpr size_t kSize = 24;  // a rack's twenty workloads do not wait for each other

  using Loan = std::unique_ptr<HttpSession, std::function<void(HttpSession*)>>;

  // As for HttpSession.
  SessionPool(const Config& config, std::atomic<uint64_t>& connections);

  // Null if none came free in time. The loan's end abandons its requests, and must precede the pool's.
  Loan borrow(Duration patience);

 private:
  void take_back(HttpSession* session);

  const Config& config_;
  std::atomic<uint64_t>& connections_;
  std::mutex mutex_;
  std::condition_variable returned_;
  size_t lent_ = 0;
  std::vector<std::unique_ptr<HttpSession>> idle_;
};

}  // namespace ccr::directory
