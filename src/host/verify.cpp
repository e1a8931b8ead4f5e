#include "host/verify.h"

#include <thread>

#include "control/client.h"

namespace ccr::host {
namespace {

control::CopyDigest describe(const std::string& host, protocol::Role role, const Result<uint64_t>& digest) {
  return {host, role, digest.value_or(0), digest ? "" : digest.error().message};
}

Result<uint64_t> digest_primary(const CopyRef& primary, image::DigestScan& scan) {
  CCR_TRY(scan.scan());
  // The guest corrects the hashes of pages that it wrote during the scan by the time that their epoch ends.
  CCR_TRY(primary.wait<protocol::Index>([&](Copy& copy, Promise<protocol::Index> ended) {
    if (copy.driver() != nullptr) copy.driver()->await_epoch(std::move(ended));
  }));
  return scan.sum();
}

}  // namespace

Result<control::Verification> verify_copies(Services& services, const CopyRef& primary) {
  using Digesting = GuestDriver::Digesting;
  protocol::Term term = 0;
  const Digesting digesting =
      CCR_TRY(primary.wait<Digesting>([&](Copy& copy, const Promise<Digesting>& begun) {
        if (copy.driver() == nullptr) return;
        term = copy.primary()->term();
        copy.driver()->begin_digest(begun);
      }));
  std::vector<std::future<control::CopyDigest>> replicas;
  replicas.reserve(digesting.replicas.size());
  for (const protocol::Member& replica : digesting.replicas) {
    replicas.push_back(std::async(std::launch::async, [&] {
      const control::Client client(services.security, replica.address, services.workers.stop_token());
      return describe(replica.host, replica.role, client.digest(replica.id, digesting.position.index));
    }));
  }
  const Result<uint64_t> own = digest_primary(primary, *digesting.scan);
  const Result<> ended = primary.call([&](Copy& copy) -> Result<> {
    if (copy.driver() == nullptr || copy.primary()->term() != term)
      return fail("the primary changed meanwhile");
    copy.driver()->end_digest();
    return {};
  });
  control::Verification verification{digesting.position.epoch,
                                     {describe(primary.member().host, protocol::Role::kPrimary, own)}};
  for (auto& replica : replicas) verification.copies.push_back(replica.get());
  return ended.map([&] { return verification; });
}

Result<uint64_t> digest_replica(const CopyRef& replica, protocol::Index index) {
  const auto take = [&](Copy& copy) -> Result<DigestWork> { return copy.storage().take_digest(index); };
  for (const Time deadline = Clock::now() + kCollectWithin; Clock::now() < deadline;) {
    if (const DigestWork work = CCR_TRY(replica.call(take))) return work();
    std::this_thread::sleep_for(5ms);
  }
  return fail("it did not reach that epoch");
}

}  // namespace ccr::host
