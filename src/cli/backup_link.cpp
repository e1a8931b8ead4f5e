#include "cli/backup_link.h"

#include <poll.h>

namespace ccr::cli {
namespace {

constexpr int kPollMilliseconds = 100;

}  // namespace

Result<> with_backup_link(const Cluster& cluster, const std::string& address, std::string_view purpose,
                          const std::function<Result<>(net::BlockingLink&)>& talk) {
  net::BlockingLink link = CCR_TRY(backup::dial(cluster.security, address, purpose));
  const std::stop_callback hang_up(cluster.stop, link.canceller());
  Result<> outcome = talk(link);
  if (!outcome) CCR_TRY(cluster.pause(0s));
  return outcome;
}

Result<> await_descriptor(int fd, short events, const std::stop_token& stop) {
  for (pollfd wanted{fd, events, 0}; !stop.stop_requested();) {
    if (::poll(&wanted, 1, kPollMilliseconds) > 0) return {};
  }
  return fail("interrupted");
}

}  // namespace ccr::cli
