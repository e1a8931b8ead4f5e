// Moves a copy that stands still to the host of a new primary, over one link. See docs/formats/resync.md.
// Both calls block, and use several threads at full priority, since clients are waiting. To stop either,
// cancel its link.
#pragma once

#include "image/mirror.h"
#include "net/blocking_link.h"

namespace ccr::resync {

// Succeeds once the other end has it all.
Result<> send_snapshot(net::BlockingLink& link, image::Snapshot& snapshot);

// `image` is empty, and of no use after a failure.
Result<protocol::Checkpoint> receive_snapshot(net::BlockingLink& link,
                                              const std::shared_ptr<image::Image>& image,
                                              const image::Room& room);

}  // namespace ccr::resync
