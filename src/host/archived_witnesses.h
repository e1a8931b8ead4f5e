// Keeps the log that archives lack, on the witnesses of this host that a record has named (A3). Any thread
// may call.
#pragma once

#include <map>
#include <mutex>

#include "host/chores.h"
#include "witness/store.h"

namespace ccr::host {

class Copies;
struct Services;

class ArchivedWitnesses {
 public:
  explicit ArchivedWitnesses(Services& services) : services_(services) {}

  // Until an archiver says how far it is, the witness keeps all of its log.
  void on_record(protocol::CopyId witness, witness::Store& store, const protocol::Record& record);
  // That archive ends at entry `stored`, or later: the archiver may be cut off, and have a twin. Until it
  // `has_base` for the witness's era, no merge moves the image on. That hold lapses by itself.
  void keep_log(protocol::CopyId witness, witness::Store& store, const std::string& url,
                protocol::GenerationId generation, protocol::Index stored, bool has_base);
  bool was_named(protocol::CopyId witness);  // by a record with an archive, perhaps before a restart
  bool has_merged(protocol::CopyId witness, protocol::Index checkpoint);  // since it began to keep its log

  // Whether one that the latest sealed record does not name may be deleted. `is_superseded` as in R11. One
  // that has been so stays only for the archives, even if its successors have failed since: they may need
  // its room. It need not be open. Blocks.
  bool may_go(protocol::CopyId witness, const protocol::Record& record, bool is_superseded);
  Chores::Chore close_outlived(Copies& copies);  // since those see no reason to close themselves

 private:
  // The archives need the witness no more once they have that entry.
  struct Supersession {
    protocol::GenerationId generation = 0;
    protocol::Index released = 0;
  };
  struct Witness {
    bool is_marked = false;        // on its disk
    std::optional<Time> replaced;  // it has had no entry since
    std::optional<protocol::Index> kept_from;
    std::optional<Supersession> supersession;
  };
  void add(protocol::CopyId witness);
  std::optional<Supersession> supersession_of(protocol::CopyId witness);
  void set_supersession(protocol::CopyId witness, const std::optional<Supersession>& supersession);
  bool is_awaited(protocol::CopyId witness, const protocol::Record& record);
  Path mark_of(protocol::CopyId witness) const;

  Services& services_;
  std::mutex mutex_;
  std::map<protocol::CopyId, Witness> witnesses_;
};

}  // namespace ccr::host
