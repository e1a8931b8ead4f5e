// How a primary sends a witness a fresh image, in place of a merge. The witness dials, and the link
// then carries a resync of one lane. A failure at either end costs only that merge.
#include <pthread.h>

#include <thread>

#include "base/peer_errors.h"
#include "copy/primary_driver.h"

namespace ccr::copy {
namespace {

constexpr Duration kEpochEndLimit = 5s;

}  // namespace

// The witnesses' own images are the evidence against a primary whose memory has gone wrong.
Result<> PrimaryDriver::may_renew(protocol::CopyId witness) {
  const protocol::Follower* follower = driver() != nullptr ? primary()->replicas().find(witness) : nullptr;
  if (follower == nullptr || !follower->is_current() || primary()->stopping())
    return fail("this copy does not lead that witness");
  if (comparisons_.use_count() > 1 || primary()->dispute().is_open())
    return fail("the copies are being compared, or differ");
  return {};
}

void PrimaryDriver::accept_renewal(protocol::CopyId witness, net::Incoming incoming) {
  if (const Result<> allowed = may_renew(witness); !allowed) return incoming.refuse(allowed.error().message);
  const protocol::Follower& follower = *primary()->replicas().find(witness);
  if (follower.member().host != member_.host && follower.has_short_link(Clock::now()))
    return incoming.refuse("the link has no room");
  if (lent_window_ || node_->succession() != nullptr)
    return incoming.refuse(std::string(wording::kWindowIsBusy));
  Result<LentWindow> window = lend_window();
  if (!window) return incoming.refuse(std::string(wording::kWindowIsBusy));

  const auto checkpoint = [this, witness]() -> Result<std::optional<protocol::Checkpoint>> {
    CCR_TRY(may_renew(witness));
    if (primary()->log().last().ends_epoch == 0) return std::nullopt;
    return protocol::Checkpoint{primary()->log().last(), primary()->streams()};
  };
  resync::SenderHooks& hooks = window->hooks;
  hooks.sent = [](size_t) {};
  hooks.close_window = [this, witness, inbox = loop_.mailbox(), close = hooks.close_window] {
    return call_on(inbox, [&] { return may_renew(witness); }).and_then(close);
  };
  const auto link = std::make_shared<net::BlockingLink>(net::BlockingLink::accept(std::move(incoming)));
  hooks.dials = {[link] { return Result<net::BlockingLink>(std::move(*link)); }};
  const auto send = [stop = services_.workers.stop_token(), inbox = loop_.mailbox(), source = memory_.image(),
                     hooks, checkpoint]() -> Result<> {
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
