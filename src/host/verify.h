// `ccr verify`: the digests of all copies at one epoch, taken while the guest runs. Both calls block.
#pragma once

#include "host/copies.h"

namespace ccr::host {

Result<control::Verification> verify_copies(Services& services, const CopyRef& primary,
                                            protocol::CopyId in_doubt);
Result<uint64_t> digest_replica(const CopyRef& replica, protocol::Index index);

}  // namespace ccr::host
