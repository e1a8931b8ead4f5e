#include "directory/connection_pool.h"

#include <pthread.h>

#include <csignal>

#include "base/thread.h"

namespace ccr::directory {
namespace {

// Requests under way at one member. Repeats leave room for the first tries of other calls.
struct Bound {
  size_t all;
  size_t for_repeats;
};

// A write that an election has lost keeps its connection until etcd's own timeout, so swaps need many.
constexpr Bound bound_of(Traffic traffic) {
  switch (traffic) {
    case Traffic::kLease:
      return {4, 2};
    case Traffic::kSwap:
      return {40, 24};
    case Traffic::kLookup:
      return {24, 4};
    case Traffic::kWriteTest:
      return {16, 8};
    default:
      return {12, 2};
  }
}

constexpr Duration kOverdueAfter = 2s;  // its caller has given up by then
constexpr Duration kLongestHandshake = 30s;
constexpr Duration kSilentAfter = 600ms;  // an election is over by then
constexpr Duration kTimelyWithin = 1s;
constexpr Duration kShortestDialPause = 2ms;
constexpr Duration kLongestDialPause = 400ms;  // over all the members, while they are silent
constexpr int kRestPerHandshake = 3;
constexpr Backoff::Pace kAfterFailure{25ms, 250ms, 2};

bool is_silent(std::optional<Time> unanswered_since, Time now) {
  return unanswered_since && now - *unanswered_since >= kSilentAfter;
}

}  // namespace

void ConnectionPool::Call::post(size_t member, std::string url, std::string body, size_t tag) {
  const auto is_mine = [&](const Request& request) {
    return request.call == this && request.member == member;
  };
  const std::lock_guard lock(pool_.mutex_);
  if (std::ranges::any_of(pool_.waiting_, is_mine)) return;
  const bool is_repeat = std::ranges::any_of(pool_.running_, is_mine, &Running::value_type::second);
  pool_.waiting_.push_back({this, traffic_, member, tag, std::move(url), std::move(body), is_repeat});
  pool_.session_.wake();
}

std::optional<HttpReply> ConnectionPool::Call::wait(Time deadline) {
  std::unique_lock lock(pool_.mutex_);
  if (!replied_.wait_until(lock, deadline, [&] { return !replies_.empty(); })) return std::nullopt;
  HttpReply reply = std::move(replies_.front());
  replies_.pop_front();
  return reply;
}

void ConnectionPool::Call::abandon_all() {
  const std::lock_guard lock(pool_.mutex_);
  std::erase_if(pool_.waiting_, [&](const Request& request) { return request.call == this; });
  for (auto& [tag, request] : pool_.running_) {
    if (request.call == this) request.call = nullptr;
  }
  replies_.clear();
}

Result<std::unique_ptr<ConnectionPool>> ConnectionPool::start(const Config& config) {
  std::unique_ptr<ConnectionPool> pool(new ConnectionPool(config));
  pool->thread_ = CCR_TRY(start_thread(std::bind_front(&ConnectionPool::run, pool.get())));
  return pool;
}

ConnectionPool::ConnectionPool(Config config)
    : config_(std::move(config)),
      silence_{kShortestDialPause, kLongestDialPause * std::ssize(config_.endpoints)},
      members_(config_.endpoints.size(),
               {.unfinished_dials = Backoff(silence_), .failed_dials = Backoff(kAfterFailure)}) {}

bool ConnectionPool::is_failing(size_t member) {
  const std::lock_guard lock(mutex_);
  return members_[member].failed_dials.has_begun();
}

void ConnectionPool::run(const std::stop_token& stop) {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);  // a command may begin to wait for signals later
  const std::stop_callback wake(stop, [this] { session_.wake(); });
  for (std::optional<HttpReply> reply; !stop.stop_requested();) {
    std::unique_lock lock(mutex_);
    const Time now = Clock::now();
    for (; reply; reply = session_.take_finished()) finish(std::move(*reply), now);
    const Time next_review = review_unsent(now);
    const Time next_start = start_waiting(now);
    lock.unlock();
    reply = session_.poll(std::min({next_review, next_start, now + kOverdueAfter}));
  }
}

// No request leaves long after its call, since it could then reach an etcd that was restored meanwhile.
// But its handshake goes on: if all gave theirs up, an etcd that is short of CPU would never finish one.
Time ConnectionPool::review_unsent(Time now) {
  Time due = Time::max();
  for (auto next = running_.begin(); next != running_.end();) {
    auto& [tag, request] = *next;
    if (!request.is_sent && session_.is_connected(tag)) note_sent(request, now);
    if (!request.is_sent && !request.is_spoiled && now >= request.started + kOverdueAfter &&
        session_.spoil_in_handshake(tag)) {
      request.is_spoiled = true;
      request.call = nullptr;
    }
    const Duration patience = request.is_spoiled ? kLongestHandshake : kOverdueAfter;
    const Time limit = request.is_sent ? Time::max() : request.started + patience;
    next = now >= limit ? end(next) : std::next(next);
    if (now < limit) due = std::min(due, limit);
  }
  return due;
}

// A slow handshake shows a member that is short of CPU, and more of them would only make it slower.
void ConnectionPool::note_sent(Request& request, Time now) {
  request.is_sent = true;
  Member& member = members_[request.member];
  if (!request.dials) return;
  // Its machine has taken this one, so the member will answer it when it can.
  if (request.is_probe) member.next_probes[request.traffic] = request.started + kOverdueAfter;
  member.unfinished_dials.reset();
  member.rests_until = now + std::min(kRestPerHandshake * (now - request.started), kLongestDialPause);
}

Time ConnectionPool::start_waiting(Time now) {
  waiting_.sort([](const Request& one, const Request& other) {
    return std::pair(one.traffic, one.is_repeat) < std::pair(other.traffic, other.is_repeat);
  });
  Time due = Time::max();
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    if (const Time turn = make_room_for(*next, now); turn > now) {
      due = std::min(due, turn);
      ++next;
    } else {
      send(std::move(*next), now);
      next = waiting_.erase(next);
    }
  }
  return due;
}

Time ConnectionPool::next_probe(const Request& request, Time now) const {
  const Member& member = members_[request.member];
  Time due = now;
  if (request.traffic == Traffic::kSwap || member.late_answers > 0 ||
      !is_silent(member.unanswered_since, now))
    return due;
  for (const auto& [traffic, time] : member.next_probes) {
    if (traffic <= request.traffic) due = std::max(due, time);
  }
  return due;
}

// Returns when to ask again, or `now` if it may go. A connection may be dead without a sign, so at the bound
// an overdue request gives way now and then.
Time ConnectionPool::make_room_for(const Request& request, Time now) {
  if (const Time probe = next_probe(request, now); probe > now) return probe;
  Member& member = members_[request.member];
  const bool is_vital = request.traffic <= Traffic::kSwap;
  const Time next_dial = std::max(
      {member.unfinished_dials.due(), member.failed_dials.due(), is_vital ? Time() : member.rests_until});
  if (member.idle == 0 && now < next_dial) return next_dial;
  const auto is_slow_handshake = [&](const auto& one) {
    return one.second.member == request.member && one.second.is_spoiled && !one.second.is_sent;
  };
  if (member.idle == 0 && std::ranges::any_of(running_, is_slow_handshake)) return now + kOverdueAfter;
  const Bound bound = bound_of(request.traffic);
  if (member.under_way[request.traffic] < (request.is_repeat ? bound.for_repeats : bound.all)) return now;
  const auto oldest = std::ranges::find_if(running_, [&](const auto& one) {
    return one.second.member == request.member && one.second.traffic == request.traffic;
  });
  Backoff& replacements = member.replacements.try_emplace(request.traffic, silence_).first->second;
  const Time turn = std::max(replacements.due(), oldest->second.started + kOverdueAfter);
  if (now < turn) return turn;
  replacements.note_try(now);
  end(oldest);
  return now;
}

void ConnectionPool::send(Request request, Time now) {
  Member& member = members_[request.member];
  if (member.late_answers > 0) {
    --member.late_answers;
  } else if (request.traffic != Traffic::kSwap && is_silent(member.unanswered_since, now)) {
    request.is_probe = true;
    member.next_probes[request.traffic] = now + silence_.longest;
  }
  member.unanswered_since = member.unanswered_since.value_or(now);
  if (member.idle > 0) {
    --member.idle;
  } else {
    request.dials = true;
    member.unfinished_dials.note_try(now);
    if (member.failed_dials.has_begun()) member.failed_dials.note_try(now);
  }
  ++member.under_way[request.traffic];
  request.started = now;
  session_.post(request.url, std::exchange(request.body, {}), ++requests_);
  running_.emplace(requests_, std::move(request));
}

void ConnectionPool::finish(HttpReply reply, Time now) {
  const auto place = running_.find(reply.tag);
  if (reply.status && !place->second.is_sent) note_sent(place->second, now);
  const Request request = place->second;
  end(place);
  Member& member = members_[request.member];
  member.replacements.erase(request.traffic);
  if (!reply.status || reply.took < kTimelyWithin) {
    member.unanswered_since.reset();
    member.next_probes.clear();
    member.late_answers = 0;
  } else {
    ++member.late_answers;
  }
  if (reply.status) {
    ++member.idle;
    member.failed_dials.reset();
    member.unreported_connections += reply.opened_connection ? 1 : 0;
    if (request.call != nullptr) connections_opened_ += std::exchange(member.unreported_connections, 0);
  } else {
    member.idle = 0;
    member.unfinished_dials.reset();
    member.failed_dials.note_try(now);
  }
  // One dial that is refused speaks for all who wait to make one.
  const bool is_refused = !reply.status && reply.status.error().code != EAGAIN;
  std::erase_if(waiting_, [&](const Request& other) {
    if (is_refused && other.member == request.member) deliver(other, reply);
    return is_refused && other.member == request.member;
  });
  for (Request& other : waiting_)
    other.is_repeat &= other.call != request.call || other.member != request.member;
  deliver(request, std::move(reply));
}

ConnectionPool::Running::iterator ConnectionPool::end(Running::iterator request) {
  session_.abandon(request->first);
  --members_[request->second.member].under_way[request->second.traffic];
  return running_.erase(request);
}

void ConnectionPool::deliver(const Request& request, HttpReply reply) {
  if (request.call == nullptr) return;
  reply.tag = request.tag;
  request.call->replies_.push_back(std::move(reply));
  request.call->replied_.notify_one();
}

}  // namespace ccr::directory
