#include "host/verify.h"

#include <thread>

#include "base/peer_errors.h"
#include "base/thread.h"
#include "control/client.h"

namespace ccr::host {
namespace {

using copy::DigestWork;
using copy::kCollectWithin;
using Digesting = copy::GuestDriver::Digesting;

constexpr Duration kReplicaCheckInterval = 100ms;
constexpr Duration kRecordLimit = 5s;
constexpr Duration kLastWordLimit = 500ms;  // the damage that has ended a replica is worth hearing of

control::CopyDigest describe(const std::string& host, protocol::Role role, const Result<uint64_t>& digest) {
  return {host, role, digest.value_or(0), digest ? "" : digest.error().message};
}

// A replica's host hashes its copy on a thread here, until this is collected or destroyed.
class ReplicaDigest {
 public:
  ReplicaDigest(Services& services, const protocol::Member& replica, protocol::Index index)
      : replica_(replica) {
    std::promise<Result<uint64_t>> answer;
    digest_ = answer.get_future();
    thread_ =
        start_thread([&services, replica, index, answer = std::move(answer)](std::stop_token stop) mutable {
          answer.set_value(
              control::Client(services.security, replica.address, std::move(stop)).digest(replica.id, index));
        });
  }

  // One whose disk hangs may never answer, but its primary drops it.
  control::CopyDigest collect(const CopyRef& primary) {
    if (!thread_) return describe(replica_.host, replica_.role, tl::unexpected(thread_.error()));
    const auto is_recorded = [&](Copy& copy) -> Result<> {
      const protocol::Follower* follower =
          copy.primary() != nullptr ? copy.primary()->replicas().find(replica_.id) : nullptr;
      if (follower != nullptr && follower->is_current()) return {};
      return fail("it is no longer a replica");
    };
    while (digest_.wait_for(kReplicaCheckInterval) == std::future_status::timeout) {
      const Result<> recorded = primary.call(is_recorded);
      if (!recorded && digest_.wait_for(kLastWordLimit) == std::future_status::timeout)
        return describe(replica_.host, replica_.role, tl::unexpected(recorded.error()));
    }
    return describe(replica_.host, replica_.role, digest_.get());
  }

 private:
  protocol::Member replica_;
  std::future<Result<uint64_t>> digest_;
  Result<std::jthread> thread_;
};

// An epoch ends once the guest's callback has returned and its replicas have made room.
Duration epoch_limit(const CopyRef& primary) {
  return Duration(primary.current_spec().value_or(primary.spec()).hang_limit_ns) + kCollectWithin;
}

// No two copies need hold the same output and input, but each has checksums of what it was given. One that
// fails gives way, or is replaced.
Result<> check_streams(const CopyRef& reference) {
  const auto streams_of = [](Copy& copy) -> Result<protocol::Streams> {
    if (copy.primary() != nullptr) return copy.primary()->streams();
    const protocol::Replica* replica = copy.node() != nullptr ? copy.node()->replica() : nullptr;
    return replica != nullptr && replica->holding() ? replica->holding()->streams : protocol::Streams();
  };
  const protocol::Streams streams = CCR_TRY(reference.call(streams_of));
  const Result<> sound = streams.check();
  if (sound) return {};
  reference.post([reason = sound.error().message](Copy& copy) {
    if (copy.primary() != nullptr && !copy.primary()->stopping()) copy.primary()->stop(reason);
    if (protocol::Replica* replica = copy.node()->replica()) replica->on_store_failed(reason);
  });
  return fail(Error::Kind::kDamagedCopy, "{} {}", wording::kDamagedCopy, sound.error().message);
}

Result<uint64_t> digest_primary(const CopyRef& primary, image::DigestScan& scan) {
  CCR_TRY(scan.scan());
  // The guest corrects the hashes of pages that it wrote during the scan by the time that their epoch ends.
  CCR_TRY(
      primary.wait<protocol::Index>(epoch_limit(primary), [&](Copy& copy, Promise<protocol::Index> ended) {
        if (copy.driver() != nullptr) copy.driver()->await_epoch(std::move(ended));
      }));
  return scan.sum();
}

bool leads_in(Copy& copy, protocol::Term term) {
  return copy.driver() != nullptr && copy.primary()->term() == term;
}

// A guest has one table of hashes, so comparisons take turns. Even one that has answered may still hold it.
Result<Digesting> begin_digest(const CopyRef& primary, protocol::Term& term) {
  const auto begin = [&](Copy& copy, const Promise<Digesting>& begun) {
    if (copy.driver() == nullptr) return;
    term = copy.primary()->term();
    copy.driver()->begin_digest(begun);
  };
  for (const Time limit = Clock::now() + kCollectWithin;; std::this_thread::sleep_for(5ms)) {
    term = 0;
    Result<Digesting> digesting = primary.wait<Digesting>(epoch_limit(primary), begin);
    if (digesting || digesting.error().code != EBUSY || Clock::now() >= limit) return digesting;
  }
}

void end_digest(const CopyRef& primary, protocol::Term term) {
  primary.post([term](Copy& copy) {
    if (leads_in(copy, term)) copy.driver()->end_digest();
  });
}

// One that has only stepped aside is soon back, and would be left out.
void await_laggards(const CopyRef& primary) {
  const auto has_none = [](Copy& copy) -> Result<bool> { return copy.node()->record().lagging.empty(); };
  for (const Time limit = Clock::now() + 1s; primary.call(has_none) == false && Clock::now() < limit;)
    std::this_thread::sleep_for(5ms);
}

// Returns once the record has the outcome, so that no failover after the command's answer can lose it.
void act_on(const CopyRef& primary, protocol::Term term, const std::vector<protocol::Member>& members,
            const std::vector<control::CopyDigest>& copies, protocol::CopyId in_doubt) {
  if (in_doubt != 0 && std::ranges::count(members, in_doubt, &protocol::Member::id) == 0) return;
  const auto digest_of = [](const control::CopyDigest& copy) {
    return copy.error.empty() ? std::optional(copy.digest) : std::nullopt;
  };
  std::vector<protocol::Digested> replicas(members.size());
  for (size_t index = 0; index < members.size(); ++index)
    replicas[index] = {members[index].id, digest_of(copies[index + 1]), members[index].id == in_doubt};
  primary.post([term, own = digest_of(copies[0]), replicas](Copy& copy) {
    if (std::ranges::any_of(replicas, [&](const protocol::Digested& one) { return one.digest != own; }))
      copy.rejoin().distrust();
    if (leads_in(copy, term)) copy.primary()->on_compared(own, replicas);
  });
  const auto is_pending = [&](Copy& copy) -> Result<bool> {
    return leads_in(copy, term) && !copy.primary()->dispute().is_recorded();
  };
  for (const Time limit = Clock::now() + kRecordLimit;
       primary.call(is_pending) == true && Clock::now() < limit;)
    std::this_thread::sleep_for(5ms);
}

}  // namespace

Result<control::Verification> verify_copies(Services& services, const CopyRef& primary,
                                            protocol::CopyId in_doubt) {
  if (const Result<> sound = check_streams(primary); !sound) {
    if (sound.error().kind != Error::Kind::kDamagedCopy) return tl::unexpected(sound.error());
    return control::Verification{
        0, {describe(primary.member().host, protocol::Role::kPrimary, tl::unexpected(sound.error()))}};
  }
  await_laggards(primary);
  const auto comparison = CCR_TRY(primary.call(&Copy::begin_comparison));
  protocol::Term term = 0;
  const Result<Digesting> digesting = begin_digest(primary, term);
  if (!digesting) {
    if (digesting.error().code == ETIMEDOUT) end_digest(primary, term);
    return tl::unexpected(digesting.error());
  }
  std::vector<ReplicaDigest> replicas;
  replicas.reserve(digesting->replicas.size());
  for (const protocol::Member& replica : digesting->replicas)
    replicas.emplace_back(services, replica, digesting->position.index);
  const Result<uint64_t> own = digest_primary(primary, *digesting->scan);
  end_digest(primary, term);
  if (!CCR_TRY(primary.call([&](Copy& copy) -> Result<bool> { return leads_in(copy, term); })))
    return fail("the primary changed meanwhile");
  control::Verification verification{digesting->position.epoch,
                                     {describe(primary.member().host, protocol::Role::kPrimary, own)}};
  for (ReplicaDigest& replica : replicas) verification.copies.push_back(replica.collect(primary));
  act_on(primary, term, digesting->replicas, verification.copies, in_doubt);
  return verification;
}

Result<uint64_t> digest_replica(const CopyRef& replica, protocol::Index index) {
  const auto take = [&](Copy& copy) -> Result<DigestWork> { return copy.storage().take_digest(index); };
  for (const Time deadline = Clock::now() + kCollectWithin; Clock::now() < deadline;) {
    if (const DigestWork work = CCR_TRY(replica.call(take))) return check_streams(replica).and_then(work);
    std::this_thread::sleep_for(5ms);
  }
  return fail("it did not reach that epoch");
}

}  // namespace ccr::host
