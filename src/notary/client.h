// Sealed records, for hosts and commands: it drives a protocol::Sealing through etcd and the notaries.
//
// Any thread may call, and every call blocks. A round ends at its quorum, or within a few seconds if
// it has none. A record without notaries passes through as etcd gave it.
#pragma once

#include <set>

#include "directory/directory.h"
#include "notary/holdings.h"
#include "notary/messages.h"

namespace ccr::notary {

class Links;
class Roster;

class Client {
 public:
  Client(directory::Directory& directory,
         const net::Security& security);  // starts no thread until it is used
  ~Client();

  // Seals what the caller's own call to the Directory returned. `known` and `self` are as for a Sealing: the
  // last record that the caller knows to be sealed, or one of version 0, and the caller's copy, if any.
  Result<protocol::Lookup> seal(const Result<protocol::Lookup>& stored,
                                const protocol::Record& known = {.version = 0}, protocol::CopyId self = 0);
  Result<protocol::Lookup> lookup(const protocol::Spec& spec);
  Result<protocol::Lookup> lookup(const protocol::Record& known);  // puts that back if etcd has an older one
  // `next` is descended_from() the record of `parent`, a sealed lookup. Won or lost, it returns what is
  // sealed afterwards. After an error or kUnsealed, the swap may still apply.
  Result<protocol::Lookup> swap(const protocol::Lookup& parent, const protocol::Record& next);
  // A new workload's first record, to which it adds the notaries. It fails as Directory::create does, and
  // unless that record is sealed.
  Result<protocol::Lookup> create(protocol::Record first);
  // For a workload that etcd has lost. `held` is any record that a notary or a copy holds, sealed or not. It
  // goes into etcd unchanged, and the result is the latest sealed one to which its notaries lead.
  Result<protocol::Lookup> put_back(const protocol::Record& held);

  // For a first or a forced record: up to five hosts that have just answered, spread over racks.
  // Fails if no host will do.
  Result<std::vector<protocol::Notary>> choose_notaries(const protocol::Record& record);

  // What the hosts at those addresses hold, by address. It signs nothing. A host that cannot write still
  // answers, and one of 0.4.0 gives an error.
  std::map<std::string, Result<Holdings>> read(const std::set<std::string>& addresses,
                                               std::optional<protocol::WorkloadId> only = {},
                                               Duration timeout = 2s);
  // Call it only once the tombstone is in etcd. Returns the hosts of `last.notaries` that have not synced it.
  std::vector<std::string> tell_deleted(const protocol::Record& last);
  // Likewise for a forced record, so that the last generation's notaries are no quorum any more.
  std::vector<std::string> tell_sealed(const protocol::Record& sealed,
                                       const std::vector<protocol::Notary>& notaries);
  Result<protocol::Signature> promise(const std::string& address, const protocol::PromiseRequest& request);

  Links& links() { return *links_; }  // these two never block, and are for a host's copies
  Roster& roster() { return *roster_; }

 private:
  std::vector<std::string> tell(const std::vector<protocol::Notary>& notaries, const Request::Body& request);

  directory::Directory& directory_;
  std::unique_ptr<Links> links_;
  std::unique_ptr<Roster> roster_;
};

}  // namespace ccr::notary
