// How a witness gets a fresh image from its primary, in place of a merge. The witness dials, and the link
// then carries a resync of one lane. A failure at either end costs only that merge.
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "copy/copy.h"
#include "resync/receiver.h"
#include "witness/renewal.h"

namespace ccr::copy {
namespace {

constexpr std::string_view kBusy = "another image is being sent";
constexpr Duration kEpochEndLimit = 5s;

Result<> fetch_image(Services& services, const protocol::Member& self, const protocol::Member& primary,
                     PageNumber page_count, witness::Renewal& renewal) {
  ::pthread_setname_np(::pthread_self(), "renewal");
  net::BlockingLink link =
      CCR_TRY(dial_copy(services, primary, {{"purpose", kRenewalPurpose}, {"witness", self.id}}));
  const std::stop_callback on_stop(services.workers.stop_token(), link.canceller());
  const std::stop_callback on_recall(renewal.stop_token(), link.canceller());
  const auto grant = [&](size_t bytes) {
    return primary.host == self.host ? kLocalWindowBytes : services.link.grant_resync(bytes);
  };
  CCR_TRY(resync::receive(link, renewal, page_count, grant));
  return {};
}

}  // namespace

void Copy::ask_for_renewal() {
  std::shared_ptr<witness::Renewal> renewal = disk_->store()->take_renewal();
  if (!renewal || !node_->record().has_notaries()) return;
  services_.workers.try_start([&services = services_, renewal = std::move(renewal), spec = spec_,
                               self = member_,
                               primary = node_->record().primary](const Result<>& thread) mutable {
    const std::shared_ptr<witness::Renewal> sink = std::move(renewal);
    const Result<> fetched =
        thread ? fetch_image(services, self, primary, spec.image_bytes / kPageSize, *sink) : thread;
    if (fetched) return;
    if (fetched.error().message.ends_with(kBusy)) sink->put_off();
    spdlog::debug("{}: no fresh image from {}: {}", spec.name, primary.host, fetched.error().message);
  });
}

// The witnesses' own images are the evidence against a primary whose memory has gone wrong.
Result<> Copy::may_renew(protocol::CopyId witness) {
  const protocol::Follower* follower = driver() != nullptr ? primary()->replicas().find(witness) : nullptr;
  if (follower == nullptr || !follower->is_current() || primary()->stopping())
    return fail("this copy does not lead that witness");
  if (comparisons_.use_count() > 1 || primary()->dispute().is_open())
    return fail("the copies are being compared, or differ");
  return {};
}

void Copy::accept_renewal(protocol::CopyId witness, net::Incoming incoming) {
  if (const Result<> allowed = may_renew(witness); !allowed) return incoming.refuse(allowed.error().message);
  const protocol::Follower& follower = *primary()->replicas().find(witness);
  if (follower.member().host != member_.host && follower.has_short_link(Clock::now()))
    return incoming.refuse("the link has no room");
  if (lent_window_ || node_->succession() != nullptr) return incoming.refuse(std::string(kBusy));
  Result<LentWindow> window = lend_window();
  if (!window) return incoming.refuse(std::string(kBusy));

  const auto checkpoint = [this, witness]() -> Result<std::optional<protocol::Checkpoint>> {
    CCR_TRY(may_renew(witness));
    if (primary()->log().last().ends_epoch == 0) return std::nullopt;
    return protocol::Checkpoint{primary()->log().last(), primary()->streams()};
  };
  resync::SenderHooks& hooks = window->hooks;
  hooks.sent = [](size_t) {};
  hooks.close_window = [this, witness, inbox = mailbox(), close = hooks.close_window] {
    return call_on(inbox, [&] { return may_renew(witness); }).and_then(close);
  };
  const auto link = std::make_shared<net::BlockingLink>(net::BlockingLink::accept(std::move(incoming)));
  hooks.dials = {[link] { return Result<net::BlockingLink>(std::move(*link)); }};
  const auto send = [stop = services_.workers.stop_token(), inbox = mailbox(), source = image(), hooks,
                     checkpoint]() -> Result<> {
    ::pthread_setname_np(::pthread_self(), "renewal");
    std::optional<protocol::Checkpoint> start;
    for (const Time limit = Clock::now() + kEpochEndLimit; !start; std::this_thread::sleep_for(1ms)) {
      if (Clock::now() >= limit) return fail("no epoch has ended");
      start = CCR_TRY(call_on(inbox, checkpoint));
    }
    resync::Sender sender(source, std::move(*start), hooks, {.is_leisurely = true});
    const std::stop_callback on_stop(stop, [&] { sender.cancel(); });
    return sender.run();
  };
  in_background(send, [give_back = window->give_back](const Result<>&) { give_back(); });
}

}  // namespace ccr::copy
