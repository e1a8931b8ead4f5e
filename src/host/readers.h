// A host's end of the links of those who have only the read-only secret.
#pragma once

#include "control/query.h"
#include "copy/workers.h"

namespace ccr::host {

// For net::Server. It answers a few at a time, and turns the others away.
net::Server::OnHello reception_for_readers(copy::Workers& workers, control::Answerer answerer);

}  // namespace ccr::host
