// Passes other sites' claims on to workloads whose records cannot be read, and that may serve all the same.
// `ccr archive` owns one. Any thread may call, and the calls block. It logs when a failure begins or ends.
#pragma once

#include <mutex>
#include <set>

#include "backup/cipher.h"
#include "net/security.h"

namespace ccr::cli {

class ClaimWatch {
 public:
  // `security` must outlive it. The archives are under `url`.
  ClaimWatch(const net::Security& security, std::string url, std::optional<backup::Key> key)
      : security_(security), url_(std::move(url)), key_(std::move(key)) {}

  void pass_on(const std::vector<std::string>& names, const std::stop_token& stop);
  void pass_on_all(const std::stop_token& stop);  // from one thread only

 private:
  void note(const std::string& url, const Result<>& outcome, const std::stop_token& stop);

  const net::Security& security_;
  const std::string url_;
  const std::optional<backup::Key> key_;
  std::vector<std::string> listed_;  // by the last listing that worked
  std::mutex mutex_;
  std::set<std::string> failing_;  // URLs
};

}  // namespace ccr::cli
