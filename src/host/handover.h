// `ccr host --take-over`: passes a host's images to a new process on the same data folder. See
// docs/formats/handover.md. The calls block.
#pragma once

#include "host/requests.h"

namespace ccr::host {

// The old process's side. It names its socket in the data folder's lock file, and calls `on_handed_over`
// from a thread of its own once the process should end.
class Handover {
 public:
  static Result<std::unique_ptr<Handover>> offer(Services& services, Copies& copies, Requests& requests,
                                                 int lock_fd, std::function<void()> on_handed_over);
  Handover(Services& services, Copies& copies, Requests& requests, Fd listener,
           std::function<void()> on_handed_over);

 private:
  bool has_caller() const;
  void answer();
  Result<> serve(Fd socket);
  Result<> check_followers();
  Result<> announce_return();
  Result<> give_up_primaries();
  void close_copies();

  Services& services_;
  Copies& copies_;
  Requests& requests_;
  const Fd listener_;
  const std::function<void()> on_handed_over_;
  const Chores::Handle chore_;
};

// The new process's side, before it claims the data folder. On success the images are among `services`' old
// images, and the old process is about to end. After a failure that goes on.
Result<> take_over(Services& services);

}  // namespace ccr::host
