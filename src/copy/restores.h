// The threads at both ends of a restore. The calls block.
#pragma once

#include "copy/services.h"
#include "net/blocking_link.h"
#include "protocol/replication/holding.h"
#include "resync/rebuild.h"

namespace ccr::copy {

// The "purpose" in its link's hello, which names the witness in "to", and has the fields of a RestoreRequest.
inline constexpr std::string_view kRestorePurpose = "restore";
inline constexpr protocol::Term kWhileFollowing = 0;  // as its term: the last released epoch, with no fence

struct RestoreRequest {
  protocol::Term term = 0;
  // Names the asker's image, for a witness in the same process to fill. It is 0 from a host of 0.4.0 or
  // older, which takes no entries either.
  uint64_t rebuild = 0;

  static RestoreRequest from_hello(const nlohmann::json& hello);  // throws as nlohmann::json does
};

// With a `rebuild` of 0, the witness applies its log itself. It too may wait its turn for memory.
Result<> send_restore(const std::stop_token& stop, net::BlockingLink link, witness::Store& store,
                      MemoryBudget& memory, protocol::Index index, uint64_t rebuild,
                      std::atomic<int>& percent);
// Its buffers are booked for as long as it lives, and it may wait its turn for them.
Result<std::shared_ptr<resync::Rebuild>> rebuild_into(const std::shared_ptr<image::Image>& image,
                                                      MemoryBudget& memory, resync::IfDifferent if_different);
Result<protocol::Holding> fetch_restore(Services& services, const protocol::Member& witness,
                                        protocol::Term term, const std::shared_ptr<image::Image>& image);

}  // namespace ccr::copy
