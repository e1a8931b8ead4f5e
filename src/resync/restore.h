// Moves a copy that stands still to the host of a new primary, over one link. See docs/formats/resync.md.
// Both calls block, and use several threads at full priority, since clients are waiting. To stop either,
// cancel its link.
#pragma once

#include <mutex>

#include "image/mirror.h"
#include "net/blocking_link.h"

namespace ccr::resync {

class SnapshotSender {
 public:
  explicit SnapshotSender(net::BlockingLink& link) : link_(link) {}

  // From any thread, each time that the reading advances, until send has walked the snapshot. It keeps the
  // other end waiting, and fails once that has gone.
  Result<> show_progress();
  Result<> send(image::Snapshot& snapshot);  // succeeds once the other end has it all

 private:
  Result<> send_all(image::Snapshot& snapshot);

  net::BlockingLink& link_;
  std::mutex mutex_;
  Time next_sign_{};
};

Result<> send_snapshot(net::BlockingLink& link, image::Snapshot& snapshot);

// `image` is empty, and of no use after a failure.
Result<protocol::Checkpoint> receive_snapshot(net::BlockingLink& link,
                                              const std::shared_ptr<image::Image>& image,
                                              const image::Room& room);

}  // namespace ccr::resync
