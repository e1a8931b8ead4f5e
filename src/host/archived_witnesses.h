// Keeps the log that archives lack, on the witnesses of this host that a record has named (A3). Any thread
// may call.
#pragma once

#include <map>
#include <mutex>

#include "witness/store.h"

namespace ccr::host {

struct Services;

class ArchivedWitnesses {
 public:
  explicit ArchivedWitnesses(Services& services) : services_(services) {}

  // Until an archiver says how far it is, the witness keeps all of its log.
  void on_record(protocol::CopyId witness, witness::Store& store, const protocol::Record& record);
  // That archive ends at entry `stored`, or later: the archiver may be cut off, and have a twin.
  void keep_log(protocol::CopyId witness, witness::Store& store, const std::string& url,
                protocol::GenerationId generation, protocol::Index stored);
  bool was_named(protocol::CopyId witness);  // by a record with an archive, perhaps before a restart
  // Whether an archive may lack what it holds, though `record` no longer names it. It need not be open.
  // Blocks.
  bool is_awaited(protocol::CopyId witness, const protocol::Record& record);

 private:
  struct Witness {
    bool is_marked = false;        // on its disk
    std::optional<Time> replaced;  // it has had no entry since
  };
  void add(protocol::CopyId witness);
  Path mark_of(protocol::CopyId witness) const;

  Services& services_;
  std::mutex mutex_;
  std::map<protocol::CopyId, Witness> witnesses_;
};

}  // namespace ccr::host
