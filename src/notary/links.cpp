#include "notary/links.h"

#include <pthread.h>

#include "base/hash.h"
#include "base/thread.h"

namespace ccr::notary {
namespace {

constexpr Duration kBeatInterval = 250ms;
constexpr int kSilentAfterBeats = 3;  // so a cut shows within a second
constexpr int kRedialAfterBeats = 8;  // by then a new link is quicker than TCP's next try
constexpr int kForgetAfterBeats = 40;
constexpr Duration kLeastDialGap = 20ms;  // for a request that somebody waits for
constexpr int kMaxDoublings = 4;
constexpr size_t kMaxRequests = 16'384;  // in the mailbox, and unanswered on each link
constexpr size_t kMaxQueuedBytes = 16 * kMiB;

Error unreachable(std::string message) { return {std::move(message), EHOSTUNREACH}; }

}  // namespace

Result<> Links::start() {
  const std::lock_guard lock(mutex_);
  if (!loop_) loop_ = CCR_TRY(net::Loop::create());
  if (!thread_.joinable())
    thread_ = CCR_TRY(start_thread([this](const std::stop_token& stop) { run(stop); }));
  return {};
}

Result<> Links::post(const std::string& address, net::Task task) {
  CCR_TRY(start());
  if (posted_ >= kMaxRequests) return fail("too many requests wait to be sent to notaries");
  {
    const std::lock_guard lock(mutex_);
    interests_[address].idle_beats = 0;
  }
  ++posted_;
  loop_->mailbox().post([this, task = std::move(task)] {
    --posted_;
    task();
  });
  return {};
}

void Links::ask(const std::string& address, Request::Body request, Duration timeout, OnReply on_reply) {
  const Result<> posted = post(address, [=, this, request = std::move(request)]() mutable {
    send(address, std::move(request), {Clock::now() + timeout, std::move(on_reply)});
  });
  if (!posted && on_reply) on_reply(tl::unexpected(posted.error()));
}

void Links::tell(const std::string& address, Request::Body request) {
  ask(address, std::move(request), {}, {});
}

Sighting Links::sighting(const std::string& address) {
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = interests_.find(address); found != interests_.end()) {
      found->second.idle_beats = 0;
      return found->second.sighting;
    }
  }
  tell(address, Beat{});
  return {};
}

void Links::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "notary-links");
  const std::stop_callback wake(stop, [this] { loop_->mailbox().wake(); });
  for (Time next_beat{}; !stop.stop_requested();) {
    const bool was_idle = peers_.empty();
    loop_->run_once(was_idle ? Time::max() : next_beat);
    if (!was_idle && loop_->woke_at() < next_beat) continue;
    if (!was_idle) beat_all();
    next_beat = Clock::now() + kBeatInterval;
  }
  loop_->run_once(Time::min());  // sends what was told last
  for (const auto& [address, peer] : peers_) on_lost(address, {"interrupted", ECANCELED});
}

void Links::send(const std::string& address, Request::Body request, Pending pending) {
  Peer& peer = peers_[address];
  const Time may_dial =
      pending.on_reply ? std::min(peer.next_dial, peer.lost_at + kLeastDialGap) : peer.next_dial;
  if (!peer.link && Clock::now() >= may_dial) dial(address);
  if (!peer.link || peer.pending.size() >= kMaxRequests || peer.link.queued_bytes() >= kMaxQueuedBytes) {
    if (pending.on_reply) pending.on_reply(tl::unexpected(unreachable(address + " does not answer")));
    return;
  }
  const uint64_t id = pending.on_reply ? ++last_id_ : 0;
  if (id != 0) peer.pending.emplace(id, std::move(pending));
  peer.link.send({encode(Request{id, std::move(request)})});
}

// All at once, so that an idle process wakes four times a second, however many links it has.
void Links::beat_all() {
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(peers_, [&](const auto& one) {
      const auto& [address, peer] = one;
      return ++interests_[address].idle_beats > kForgetAfterBeats && peer.pending.empty() &&
             interests_.erase(address) > 0;
    });
  }
  for (const auto& [address, peer] : peers_) beat(address);
}

void Links::beat(const std::string& address) {
  Peer& peer = peers_.at(address);
  const Time now = loop_->woke_at();
  std::erase_if(peer.pending, [&](const auto& one) {
    if (now < one.second.deadline) return false;
    one.second.on_reply(tl::unexpected(unreachable(address + " did not answer in time")));
    return true;
  });
  if (!peer.link) {
    if (now >= peer.next_dial) dial(address);
    return;
  }
  if (peer.unanswered_beats >= kRedialAfterBeats)
    return on_lost(address, unreachable(address + " is silent"));
  // A dial takes several round trips, and has limits of its own.
  if (peer.unanswered_beats >= kSilentAfterBeats && peer.link.is_open())
    publish(address, {Sighting::State::kSilent});
  ++peer.unanswered_beats;
  peer.link.send({encode(Request{.body = Beat{}})});
}

void Links::dial(const std::string& address) {
  Peer& peer = peers_.at(address);
  ++peer.failed_dials;  // until it answers
  const Result<net::Address> parsed = net::Address::parse(address);
  if (!parsed) return on_lost(address, parsed.error());
  const auto on_closed = [this, address](const net::Closed& closed) {
    const bool has_other_secret = closed.cause == net::Closed::Cause::kWrongSecret;
    on_lost(address, {closed.message, has_other_secret ? EKEYREJECTED : EHOSTUNREACH});
  };
  peer.link = net::Link::dial(*loop_, security_, *parsed, {{"purpose", kPurpose}, {kWantsHousing, true}},
                              {std::bind_front(&Links::on_frame, this, address), on_closed});
  peer.unanswered_beats = 0;
  peer.link.send({encode(Request{.body = Beat{}})});
}

void Links::on_frame(const std::string& address, ByteView frame) {
  Result<Reply> reply = decode_reply(frame);
  if (!reply) return on_lost(address, reply.error());
  Peer& peer = peers_.at(address);
  peer.unanswered_beats = peer.failed_dials = 0;
  if (const auto* presence = std::get_if<Presence>(&reply->body))
    publish(address, {Sighting::State::kAnswers, *presence});
  const auto found = peer.pending.find(reply->id);
  if (found == peer.pending.end()) return;
  if (std::holds_alternative<Held>(reply->body)) return found->second.on_reply(std::move(reply->body));
  const OnReply on_reply = std::move(peer.pending.extract(found).mapped().on_reply);
  if (const auto* failure = std::get_if<Failure>(&reply->body))
    return on_reply(fail("{} cannot serve as a notary: {}", address, failure->reason));
  on_reply(std::move(reply->body));
}

// The end of a link that worked says nothing of its peer yet: the next dial does.
void Links::on_lost(const std::string& address, const Error& error) {
  Peer& peer = peers_.at(address);
  peer.next_dial = peer.lost_at = Clock::now();
  if (peer.failed_dials > 0) {
    const Duration gap = kLeastDialGap * (1 << std::min(peer.failed_dials, kMaxDoublings));
    peer.next_dial += gap / 2 + Duration(random_id() % gap.count());
    publish(address, {Sighting::State::kSilent});
  }
  for (const auto& [id, pending] : std::exchange(peer.pending, {})) pending.on_reply(tl::unexpected(error));
  peer.link = {};
}

void Links::publish(const std::string& address, Sighting sighting) {
  const std::lock_guard lock(mutex_);
  interests_[address].sighting = std::move(sighting);
}

}  // namespace ccr::notary
