// Calls to an etcd cluster that outlast the death or freezing of a member. Any thread may call.
//
// A call that is not answered promptly is repeated at the next member while the earlier tries go on, and the
// first answer wins. So every request must be safe to apply twice, and late. Requests go only to members
// that the Roll trusts, and an answer that turns out to be a stray's is dropped. Transactions that are made
// together share a call, and the ConnectionPool bounds the tries of all calls.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "directory/batcher.h"
#include "directory/connection_pool.h"
#include "directory/roll.h"
#include "directory/txn.h"
#include "directory/write_proof.h"

namespace ccr::directory {

enum class Urgency : uint8_t {
  kRoutine,
  kFailover,
  kListing,  // keeps this process listed, and so waits for no other call
};

inline bool is_unanswered(const Error& error) { return error.code == EHOSTUNREACH || error.code == EPROTO; }

class Etcd {
 public:
  static Result<std::unique_ptr<Etcd>> open(Config config);

  // An error's code is ENOENT or EALREADY where etcd says that a lease is missing or exists, ENOSPC
  // if it is full, EIO if it is corrupt, EHOSTUNREACH if no member answered, and EPROTO if each is no etcd or
  // fails a check of certificates.
  Result<Json> call(std::string_view method, const Json& request, Urgency urgency = Urgency::kRoutine);
  Result<TxnResult> commit(const Txn& transaction, Urgency urgency = Urgency::kRoutine);
  Result<TxnResult> read(std::vector<Json> gets, Urgency urgency = Urgency::kRoutine);  // linearizable

  // Makes the call, and returns what `again` reads instead if etcd may have been restored unmarked until
  // then. No connection outlasts a restore, so this costs more only after a new one.
  Result<TxnResult> unless_restored(const std::function<Result<TxnResult>()>& first, std::vector<Json> again);

  // Succeeds too if it exists.
  Result<> grant_lease(int64_t id, std::chrono::seconds life, Urgency urgency = Urgency::kRoutine);
  Result<bool> renew_lease(int64_t id);  // false if it has expired
  Result<> revoke_lease(int64_t id);

  // Under an alarm etcd answers reads as ever, and refuses the write that a failover needs. This read takes
  // a write's path, through the quota, the alarms and a majority's disks, but stores nothing.
  Result<TxnResult> read_as_write(std::vector<Json> gets, Urgency urgency = Urgency::kRoutine);
  // Fails while writes do. Of all of a process's calls, WriteProof picks those that are a read_as_write().
  Result<TxnResult> read_if_writable(std::vector<Json> gets, Urgency urgency, Duration slack = {});
  Result<> check_writes() const { return proof_.verdict(); }  // as last tried; does not block
  bool has_slow_writes() const { return proof_.is_slow(); }   // likewise
  // For a daemon, now and then: logs strays, looks for a restore, and tries a write if none was tried lately.
  void audit();

  // The interval of a check that every host or workload makes. It grows with the fleet as last counted, so
  // that all of them together cost etcd what those of one rack do.
  Duration stretch(Duration usual) const;
  Result<> count_fleet();
  int64_t fleet_size() const { return fleet_size_; }  // hosts and workloads together; 0 until it has counted

  const Config& config() const { return config_; }
  uint64_t connections_opened() const { return pool_->connections_opened(); }  // none outlasts a restore
  size_t preferred_member() const { return preferred_; }                       // the last to answer
  std::string url(size_t member, std::string_view method) const;

 private:
  Etcd(Config config, std::unique_ptr<ConnectionPool> pool);
  Result<Json> race(std::string_view method, const Json& request, Traffic traffic);
  Result<TxnResult> route(const Txn& transaction, Urgency urgency);
  Result<TxnResult> send_alone(const Txn& transaction, Traffic traffic);
  Result<std::vector<TxnResult>> send_concatenated(Traffic traffic, const std::vector<Txn>& transactions);
  Result<std::vector<TxnResult>> send_swaps(const std::vector<Txn>& swaps);
  Result<bool> look_for_restore();
  Roll roll();
  std::string strays();
  void call_roll(Traffic traffic);
  void post(ConnectionPool::Call& call, size_t member, std::string_view method, const std::string& body);
  Result<std::optional<Json>> judge(const HttpReply& reply);
  Result<TxnResult> prove_writes(std::vector<Json> gets, Urgency urgency);
  Duration patience(Traffic traffic, size_t bytes, Duration elapsed) const;
  void note_answer(const HttpReply& reply);

  const Config config_;
  std::atomic<size_t> preferred_;
  std::atomic<Duration> usual_latency_{};
  std::atomic<int64_t> fleet_size_ = 0;
  const std::unique_ptr<ConnectionPool> pool_;
  std::atomic<uint64_t> checked_connections_ = 0;  // the count before the last look for a restore
  WriteProof proof_;
  std::mutex mutex_;
  Roll roll_;
  Batcher lookups_;
  Batcher swaps_;
  Batcher routine_reads_;
  Batcher events_;
  Batcher restore_checks_;  // of empty transactions, which succeed if etcd was restored
};

}  // namespace ccr::directory
