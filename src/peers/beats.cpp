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

bool Beats::vouch_for(const net::Address& host, PeerId copy, const std::shared_ptr<Sleeper>& asker) {
  const std::lock_guard lock(mutex_);
  if (interests_.empty()) loop_.mailbox().wake();
  Interest& interest = interests_[host];
  interest.reliances[{copy, asker.get()}] = {asker, Clock::now(), interest.covers(copy)};
  return interest.covers(copy);
}

void Beats::accept(net::Incoming incoming) {
  loop_.mailbox().post([this, incoming = std::move(incoming)]() mutable {
    Line& line = accepted_.emplace_back();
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
    if (dialed_.empty() && accepted_.empty()) {
      loop_.run_once(Time::max());
    } else {
      await_turn(now + kBeatInterval, stop);
    }
  }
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
      return !sleeper || now - one.second.asked >= kForgetAfter;
    });
    dialed_.try_emplace(host);
  }
  std::erase_if(interests_, [](const auto& one) { return one.second.reliances.empty(); });
  std::erase_if(dialed_, [&](const auto& one) { return !interests_.contains(one.first); });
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
        net::Link::dial(loop_, security_, host, {{"purpose", kBeatsPurpose}, {"to", 0}}, handlers_for(line));
  }
  std::ranges::for_each(accepted_, send);
  accepted_.remove_if([](const Line& line) { return !line.link; });
  loop_.flush();
}

// The woken ask again at once, so the lock must be free by then.
void Beats::publish() {
  std::vector<std::shared_ptr<Sleeper>> let_down;
  std::unique_lock lock(mutex_);
  for (const auto& [host, line] : dialed_) {
    Interest& interest = interests_.at(host);
    const bool is_sound = line.count.is_mutual() && !delays_.keeps_stalling();
    interest.stuck = is_sound ? std::optional(line.stuck) : std::nullopt;
    for (auto& [key, reliance] : interest.reliances) {
      if (interest.covers(key.first) || !std::exchange(reliance.holds, false)) continue;
      if (std::shared_ptr<Sleeper> sleeper = reliance.sleeper.lock()) let_down.push_back(std::move(sleeper));
    }
  }
  lock.unlock();
  for (const std::shared_ptr<Sleeper>& sleeper : let_down) sleeper->mailbox.wake();
}

}  // namespace ccr::peers
