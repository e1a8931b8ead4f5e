// What etcd, the hosts and the notaries say of one workload, and which record that shows to be its last. No
// I/O.
#pragma once

#include <map>
#include <set>

#include "base/error.h"
#include "protocol/recovery/answers.h"
#include "protocol/replication/stretch.h"

namespace ccr::protocol::recovery {

struct Evidence {
  std::optional<Record> stored;  // what etcd has
  std::vector<CopyAnswer> copies;
  bool predates_restore = false;  // `stored` came out of a backup
  std::vector<NotaryAnswer> notaries{};
  std::map<std::string, Record> last_records{};  // by host: what its primary or standby last knew
  std::set<std::string> answered{};              // hosts
  std::set<std::string> silent{};                // addresses that did not answer
  std::set<CopyId> stuck{};                      // and copies
  std::set<CopyId> lost{};                       // witnesses, by the word of their hosts
  std::vector<Stretch> stopgaps{};
  std::set<std::pair<std::string, std::string>> places{};  // the name and address of each that answered
  std::set<std::string> outdated{};                        // those of them that cannot fence
  std::map<CopyId, Mark> extended_from{};                  // where each ended before on_extended
  // These matter only without notaries.
  std::multimap<std::string, OldNote> old_notes{};  // by host
  uint64_t floor = 0;                               // etcd's, in the generation of `stored`
  std::set<std::string> roll{};                     // all hosts of the cluster, by the operator's word
  bool lacks_proof = false;                         // `stored` does, as in a Lookup

  void on_extended(const Member& witness, const Mark& last);

  std::vector<const Record*> hosts_records() const;  // none that may be unsealed
  std::vector<const Record*> all_records() const;
  // Without `stored`, if nothing shows that its author had the secret and hosts hold others (N8).
  std::vector<const Record*> credible_records() const;
  bool is_empty() const { return all_records().empty(); }
  bool knows_deletion() const;          // by a notary's word
  const Record* newest_sealed() const;  // of those with notaries, or null
  // Whether etcd has that record, and shows no sign of having gone back.
  bool has_kept(const Record& record) const {
    return stored == record && !predates_restore && !record.is_objection();
  }

  // The furthest that the record and the notaries know its in-sync replicas to have got (W2, W3).
  Mark last_note(const Record& record) const;

  const CopyAnswer* find_copy(CopyId id) const;  // or null
  bool is_silent(const Member& member) const;
  bool is_running(const Record& record, Service at_least) const;  // its primary
};

struct LastRecord {
  Record record;                       // in doubt, the newest that anybody is known to have acted on
  std::string doubt{};                 // why there may be a later one, unless `is_proven`
  std::vector<std::string> awaited{};  // hosts that could end the doubt
  bool is_proven = false;
  bool is_deleted = false;
};

// With notaries, this is what a Sealing would find, played on copies of their entries. So a proven record may
// still need their signatures, and putting back into etcd. The evidence must not be empty.
LastRecord find_last_record(const Evidence& evidence);

// No quorum guards a legacy record, so only all hosts together show that it is the last, and that nothing
// runs under it. If they do, this is the progress that was released, as far as they and etcd have noted.
Result<uint64_t> call_roll(const Evidence& evidence, const Record& last);
// The part of that which force cannot waive.
Result<> check_stopped(const Evidence& evidence);

std::string describe_awaited_notaries(const std::vector<std::string>& hosts);

}  // namespace ccr::protocol::recovery
