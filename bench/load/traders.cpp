#include "bench/load/traders.h"

#include <algorithm>
#include <ranges>

#include "bench/load/prefetch.h"
#include "guests/fix/frame.h"

namespace ccr::load {
namespace {

enum Purpose : uint32_t { kForOrders, kForArrivals };

// A client that has fallen behind still reads answers while it catches up.
constexpr int kMaxRequestsAtOnce = 4096;
constexpr size_t kDrawnAtOnce = 16;
constexpr size_t kAnswersAhead = 4;  // whose orders are fetched

std::string printable(std::string_view bytes) {
  std::string text(bytes.substr(0, 400));
  std::replace_if(text.begin(), text.end(), [](char letter) { return letter < ' ' || letter > '~'; }, '|');
  return text;
}

}  // namespace

Traders::Traders(const Settings& settings, const Timetable& timetable, uint32_t server, Time now)
    : settings_(settings),
      timetable_(timetable),
      server_(server),
      phase_began_(now),
      ledger_(settings.symbols),
      flow_(settings, ledger_, Random(settings.seed, server, kForOrders)),
      streams_(settings.sessions) {
  for (uint32_t session = 0; session < settings.sessions; ++session) {
    sessions_.emplace_back(fmt::format("{}{}", settings.sender_prefix, session), settings.password);
  }
}

void Traders::connected(uint32_t session, Time now) {
  streams_[session].partial_message.clear();
  sessions_[session].log_on(now);
  note_output(session);
}

Result<bool> Traders::disconnected(uint32_t session) {
  if (sessions_[session].state() == Session::State::kLoggedOut) return false;
  if (!settings_.reconnect) return fail("{} lost its connection", sessions_[session].sender());
  if (sessions_[session].state() == Session::State::kActive) ++measurements_.reconnects;
  streams_[session].abandoned = phase_ >= Phase::kLoggingOut;
  return !streams_[session].abandoned;
}

Result<> Traders::receive(uint32_t session, std::string_view bytes, Time now) {
  std::string& partial = streams_[session].partial_message;
  if (!partial.empty()) bytes = partial.append(bytes);
  while (!bytes.empty()) {
    const fix::Frame frame = fix::next_frame(bytes);
    if (frame.kind == fix::Frame::kIncomplete) break;
    const bool whole = frame.kind == fix::Frame::kMessage;
    const std::string_view message = whole ? bytes.substr(0, frame.size) : bytes;
    const Result<> handled = whole ? handle(session, message, now) : fail("wrong length or checksum");
    if (!handled) {
      return fail("{}: {}: {}", sessions_[session].sender(), handled.error().message, printable(message));
    }
    bytes.remove_prefix(frame.size);
  }
  if (bytes.empty()) {
    partial.clear();
  } else {
    partial = std::string(bytes);
  }
  note_output(session);
  return {};
}

void Traders::prefetch_session(uint32_t session) const {
  prefetch(&sessions_[session], sizeof(Session));
  prefetch(&streams_[session], sizeof(Stream));
}

void Traders::prefetch_requests(uint32_t session) const {
  for (const Request& request : sessions_[session].unanswered() | std::views::take(kAnswersAhead))
    prefetch(&request, sizeof request);
}

void Traders::prefetch_orders(uint32_t session) const {
  for (const Request& request : sessions_[session].unanswered() | std::views::take(kAnswersAhead))
    ledger_.prefetch(request.id);
}

void Traders::start() {
  CCR_CHECK(phase_ == Phase::kReady);
  enter(Phase::kTrading, timetable_.begin());
  if (settings_.closed_loop == 0) {
    arrivals_.emplace(settings_, timetable_, Random(settings_.seed, server_, kForArrivals));
  }
}

Result<> Traders::advance(Time now) {
  if (phase_ == Phase::kLoggingOn && all_sessions_are(Session::State::kActive)) enter(Phase::kReady, now);
  if (phase_ == Phase::kTrading) arrivals_ ? trade_open_loop(now) : trade_closed_loop(now);
  if (phase_ == Phase::kDraining && unanswered_ == 0) sweep(now);
  if (phase_ == Phase::kSweeping && ledger_.open_orders() == 0) {
    measurements_.fills = ledger_.fills();
    CCR_TRY(ledger_.check_balances());
    enter(Phase::kLoggingOut, now);
  }
  if (phase_ == Phase::kLoggingOut) {
    for (uint32_t session = 0; session < sessions_.size(); ++session) {
      sessions_[session].log_out(now);
      note_output(session);
    }
    if (all_sessions_are(Session::State::kLoggedOut)) enter(Phase::kFinished, now);
  }
  return {};
}

Result<> Traders::tick(Time now) {
  const Time limit = now - from_seconds(settings_.timeout_seconds);
  for (uint32_t index = 0; index < sessions_.size(); ++index) {
    Session& session = sessions_[index];
    if (const Request* oldest = session.oldest_request(); oldest != nullptr && oldest->intended < limit) {
      return fail("{}: no answer to {} in {} s", session.sender(), oldest->id, settings_.timeout_seconds);
    }
    session.keep_alive(now);
    note_output(index);
  }
  if (phase_began_ >= limit) return {};
  if (phase_ == Phase::kLoggingOn) return fail("no answer to a Logon in {} s", settings_.timeout_seconds);
  if (phase_ == Phase::kLoggingOut) return fail("no answer to a Logout in {} s", settings_.timeout_seconds);
  if (phase_ == Phase::kSweeping) return fail("{} orders lack their last report", ledger_.open_orders());
  return {};
}

Time Traders::next_due() const {
  if (phase_ != Phase::kTrading) return Time::max();
  if (arrivals_) return std::min(arrivals_->next(), timetable_.end());
  // Topping up after each answer would make the cost of tiny writes the limit, and not the server.
  return unanswered_ <= settings_.closed_loop / 2 ? timetable_.begin() : timetable_.end();
}

void Traders::flushed(Time now) {
  for (const uint32_t session : unflushed_) streams_[session].unflushed = false;
  unflushed_.clear();
  for (const Time intended : unflushed_intents_) measurements_.send_lag.record(now - intended);
  unflushed_intents_.clear();
}

void Traders::enter(Phase phase, Time now) {
  phase_ = phase;
  phase_began_ = now;
}

void Traders::trade_open_loop(Time now) {
  for (int made = 0; made < kMaxRequestsAtOnce && next_due() <= now; ++made) {
    if (arrivals_->next() >= timetable_.end()) {
      enter(Phase::kDraining, now);
      break;
    }
    draw(arrivals_->next());
    arrivals_->advance();
    if (drawn_.size() == kDrawnAtOnce) offer_drawn(now);
  }
  offer_drawn(now);
}

void Traders::trade_closed_loop(Time now) {
  if (now < next_due()) return;
  if (now >= timetable_.end()) return enter(Phase::kDraining, now);
  while (unanswered_ + drawn_.size() < settings_.closed_loop) {
    draw(now);
    if (drawn_.size() == kDrawnAtOnce) offer_drawn(now);
  }
  offer_drawn(now);
}

void Traders::draw(Time intended) {
  Request& request = drawn_.emplace_back(flow_.next());
  request.intended = intended;
  prefetch_session(request.terms.session);
}

void Traders::offer_drawn(Time now) {
  for (const Request& request : drawn_) sessions_[request.terms.session].prefetch_for_submit();
  for (const Request& request : drawn_) {
    submit(request, now);
    if (request.intended < timetable_.measure_from()) continue;
    ++measurements_.offered[static_cast<size_t>(request.kind)];
    unflushed_intents_.push_back(request.intended);
  }
  drawn_.clear();
}

void Traders::sweep(Time now) {
  enter(Phase::kSweeping, now);
  for (const ClientId order : ledger_.resting_orders()) {
    for (Request request : {ledger_.ask_status(order), ledger_.cancel(order)}) {
      request.intended = now;
      submit(request, now);
    }
    ++measurements_.swept_orders;
  }
}

void Traders::submit(const Request& request, Time now) {
  sessions_[request.terms.session].submit(request, now);
  note_output(request.terms.session);
  ++unanswered_;
}

void Traders::note_output(uint32_t session) {
  if (output(session).empty() || std::exchange(streams_[session].unflushed, true)) return;
  unflushed_.push_back(session);
}

Result<> Traders::handle(uint32_t index, std::string_view frame, Time now) {
  Session& session = sessions_[index];
  const std::deque<Request>& waiting = session.unanswered();
  if (waiting.size() > kAnswersAhead) ledger_.prefetch(waiting[kAnswersAhead].id);
  if (waiting.size() > 2 * kAnswersAhead) prefetch(&waiting[2 * kAnswersAhead], sizeof(Request));
  const std::optional<Report> report = CCR_TRY(session.receive(fix::Message(frame), now));
  if (report && CCR_TRY(ledger_.check(index, *report, session.oldest_request()))) {
    note_answer(*session.oldest_request(), now);
    session.retire_oldest_request();
  }
  return {};
}

void Traders::note_answer(const Request& request, Time now) {
  --unanswered_;
  if (phase_ > Phase::kDraining) return;
  const Time from = timetable_.measure_from();
  if (now >= from && now < timetable_.end()) ++measurements_.slice_at(now - from).answered;
  if (request.intended >= from) {
    measurements_.slice_at(request.intended - from).latency.record(now - request.intended);
  }
}

bool Traders::all_sessions_are(Session::State state) const {
  for (size_t session = 0; session < sessions_.size(); ++session) {
    if (sessions_[session].state() != state && !streams_[session].abandoned) return false;
  }
  return true;
}

}  // namespace ccr::load
