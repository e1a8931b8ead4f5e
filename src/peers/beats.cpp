#include "peers/beats.h"

#include <pthread.h>

#include "base/stop.h"
#include "base/wire.h"

namespace ccr::peers {
namespace {

using protocol::kBeatInterval;
using protocol::PeerId;

constexpr Duration kForgetAfter = 10s;
constexpr Duration kRedialAfter = 500ms;
constexpr size_t kMaxQueuedBytes = 256 * kKiB;

}  // namespace

Bytes Beat::encode() const {
  Bytes frame;
  Writer writer(frame);
  writer.fixed<uint8_t>(hears ? 1 : 0);
  for (const PeerId copy : stuck) writer.fixed(copy);
  return frame;
}

std::optional<Beat> Beat::decode(ByteView frame) {
  Reader reader(frame);
  Beat beat{reader.fixed<uint8_t>() != 0, {}};
  while (reader.remaining() > 0) beat.stuck.insert(reader.fixed<PeerId>());
  return reader.ok() ? std::optional(std::move(beat)) : std::nullopt;
}

Beats::Beats(net::Security security)
    : security_(std::move(security)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

bool Beats::vouch_for(const net::Address& host, PeerId copy, bool copy_dials,
                      const std::shared_ptr<Sleeper>& asker) {
  const std::lock_guard lock(mutex_);
  Interest& interest = interests_[host];
  if (!copy_dials && !interest.stuck) loop_.mailbox().wake();
  interest.reliances[{copy, asker.get()}] = {asker, Clock::now(), interest.covers(copy), !copy_dials};
  return interest.covers(copy);
}

void Beats::accept(const nlohmann::json& hello, net::Incoming incoming) {
  const Result<net::Address> dialer = net::Address::parse(hello.value("from", ""));
  loop_.mailbox().post([this, dialer, incoming = std::move(incoming)]() mutable {
    Line& line = accepted_.emplace_back();
    if (dialer) line.dialer = *dialer;
    line.link = net::Link::accept(loop_, std::move(incoming), handlers_for(line));
  });
}

net::Link::Handlers Beats::handlers_for(Line& line) {
  const auto close = [&line] { line = {.next_dial = Clock::now() + kRedialAfter}; };
  return {.on_frame =
              [&line, close](ByteView frame) {
                std::optional<Beat> beat = Beat::decode(frame);
                if (!beat) return close();
                line.count.on_beat(beat->hears);
                line.stuck = std::move(beat->stuck);
              },
          .on_closed = [close](const net::Closed&) { close(); }};
}

void Beats::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "beats");
  const std::stop_callback wake(stop, [this] { loop_.mailbox().wake(); });
  while (!stop.stop_requested()) {
    const Time now = Clock::now();
    send_all(follow_interests(now), now);
    publish();
    const Time next_tick = share_tick();
    if (dialed_.empty() && accepted_.empty()) {
      loop_.run_once(next_tick);
    } else {
      await_turn(now + kBeatInterval, stop);
    }
  }
}

Beats::SharedTick::SharedTick(Beats& beats, Duration interval, std::function<void()> tick) : beats_(beats) {
  const std::lock_guard lock(beats_.tick_mutex_);
  beats_.tick_ = std::move(tick);
  beats_.tick_interval_ = interval;
  beats_.loop_.mailbox().wake();
}

Beats::SharedTick::~SharedTick() {
  const std::lock_guard lock(beats_.tick_mutex_);
  beats_.tick_ = nullptr;
}

Time Beats::share_tick() {
  const std::lock_guard lock(tick_mutex_);
  if (!tick_) return Time::max();
  tick_();
  return Clock::now() + tick_interval_;
}

// Only a handshake is worth waking for.
void Beats::await_turn(Time due, const std::stop_token& stop) {
  const auto is_dialing = [](const auto& one) { return one.second.link && !one.second.link.is_open(); };
  while (std::ranges::any_of(dialed_, is_dialing) && Clock::now() < due) loop_.run_once(due);
  sleep_unless_stopped(due - Clock::now(), stop);
  delays_.on_turn(Clock::now() - due);
  for (size_t read = 0; read <= dialed_.size() + accepted_.size(); read += net::Loop::kEventsPerWait)
    loop_.run_once(Time::min());
}

// Every copy on which another host relies also relies on that host.
std::set<PeerId> Beats::follow_interests(Time now) {
  std::set<PeerId> stuck;
  const std::lock_guard lock(mutex_);
  for (auto& [host, interest] : interests_) {
    std::erase_if(interest.reliances, [&](const auto& one) {
      const std::shared_ptr<Sleeper> sleeper = one.second.sleeper.lock();
      if (sleeper && sleeper->due.load() < now - protocol::kOverdueAfter) stuck.insert(sleeper->id);
      if (sleeper && sleeper->host && own_address_.empty()) own_address_ = sleeper->host->text();
      return !sleeper || now - one.second.asked >= kForgetAfter;
    });
    if (std::ranges::any_of(interest.reliances, [](const auto& one) { return one.second.needs_dial; })) {
      dialed_.try_emplace(host);
    } else {
      dialed_.erase(host);
    }
  }
  std::erase_if(interests_, [](const auto& one) { return one.second.reliances.empty(); });
  return stuck;
}

void Beats::send_all(const std::set<PeerId>& stuck, Time now) {
  const auto send = [&](Line& line) {
    line.count.on_turn();
    if (line.count.is_hopeless() || line.link.queued_bytes() > kMaxQueuedBytes) line = {};
    if (line.link.is_open()) line.link.send({Beat{line.count.hears(), stuck}.encode()});
  };
  for (auto& [host, line] : dialed_) {
    send(line);
    if (line.link || now < line.next_dial) continue;
    // An older host looks for the copy `to`, and refuses the link without a complaint in its log.
    line.link =
        net::Link::dial(loop_, security_, host,
                        {{"purpose", kBeatsPurpose}, {"to", 0}, {"from", own_address_}}, handlers_for(line));
  }
  std::ranges::for_each(accepted_, send);
  accepted_.remove_if([](const Line& line) { return !line.link; });
  loop_.flush();
}

const Beats::Line* Beats::mutual_line(const net::Address& host) const {
  if (const auto own = dialed_.find(host); own != dialed_.end())
    return own->second.count.is_mutual() ? &own->second : nullptr;
  const auto theirs = std::ranges::find_if(
      accepted_, [&](const Line& line) { return line.count.is_mutual() && line.dialer == host; });
  return theirs == accepted_.end() ? nullptr : &*theirs;
}

// The woken ask again at once, so the lock must be free by then.
void Beats::publish() {
  std::vector<std::shared_ptr<Sleeper>> let_down;
  std::unique_lock lock(mutex_);
  for (auto& [host, interest] : interests_) {
    const Line* line = delays_.keeps_stalling() ? nullptr : mutual_line(host);
    interest.stuck = line != nullptr ? std::optional(line->stuck) : std::nullopt;
    if (line != nullptr && line->stuck.empty()) continue;
    for (auto& [key, reliance] : interest.reliances) {
      if (interest.covers(key.first) || !std::exchange(reliance.holds, false)) continue;
      if (std::shared_ptr<Sleeper> sleeper = reliance.sleeper.lock()) let_down.push_back(std::move(sleeper));
    }
  }
  lock.unlock();
  for (const std::shared_ptr<Sleeper>& sleeper : let_down) sleeper->mailbox.wake();
}

}  // namespace ccr::peers
