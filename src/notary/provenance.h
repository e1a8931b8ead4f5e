// Nobody asks for the first signature on a record whose author may have lacked the secret (N8). One without a
// proof may still be sound: 0.6.0 wrote none, and a proof ends with its secret. But then a notary holds it,
// or soon will, since its author collects signatures. Any thread may call, and the call blocks.
#pragma once

#include "directory/directory.h"
#include "notary/links.h"

namespace ccr::notary {

struct Inquirer {
  directory::Directory& directory;
  Links& links;
  std::function<std::string(const protocol::Notary&)> address_of;
  Duration patience;
};

// What a Sealing from `known` may be given in place of `stored`. That is `stored` itself, or the notaries'
// last record once it has taken that one's place in etcd, or kUnsealed while too few of them answer.
Result<protocol::Lookup> check_provenance(const Inquirer& inquirer, Result<protocol::Lookup> stored,
                                          const protocol::Record& known);

}  // namespace ccr::notary
