#include "directory/session_pool.h"

namespace ccr::directory {

SessionPool::SessionPool(const Config& config, std::atomic<uint64_t>& connections)
    : config_(config), connections_(connections) {}

SessionPool::Loan SessionPool::borrow(Duration patience) {
  std::unique_lock lock(mutex_);
  if (!returned_.wait_for(lock, patience, [&] { return lent_ < kSize; })) return nullptr;
  ++lent_;
  if (idle_.empty()) idle_.push_back(std::make_unique<HttpSession>(config_, &connections_));
  Loan loan(idle_.back().release(), std::bind_front(&SessionPool::take_back, this));
  idle_.pop_back();
  return loan;
}

void SessionPool::take_back(HttpSession* session) {
  session->abandon_all();
  const std::lock_guard lock(mutex_);
  idle_.emplace_back(session);
  --lent_;
  returned_.notify_one();
}

}  // namespace ccr::directory
