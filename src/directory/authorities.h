// The authorities that etcd's certificates are checked against. Parsing them for each connection would slow a
// failover by seconds, so a process reads them once, and again when their file changes. Any thread may call.
#pragma once

#include <openssl/types.h>

#include "base/file.h"

namespace ccr::directory {

// Has `context` trust those in `file` and `folder`, either of which may be empty. False if it can trust none.
bool trust_authorities(SSL_CTX* context, const Path& file, const Path& folder);

}  // namespace ccr::directory
