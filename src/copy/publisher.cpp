#include "copy/publisher.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/units.h"

namespace ccr::copy {
namespace {

using protocol::Datagrams;

constexpr size_t kMostAtOnce = 32;  // for each destination; then acknowledgements and replies get their turn
constexpr uint64_t kPlaceInQueue = 16;  // bytes
constexpr size_t kMostNamedCauses = 16;
constexpr Duration kReportInterval = 1min;  // of one cause
constexpr Duration kLeastRoomInterval = 200us;
constexpr Duration kStuckAfter = 250ms;  // a socket whose receiver is off takes nothing for 3 s at a time

std::string as_unlisted(std::string_view destination) {
  return fmt::format("to {}, which --publish does not list", destination);
}

std::string as_too_many(std::string_view destination) {
  return fmt::format("to {}, since {} wait", destination, format_size(Datagrams::kMaxBytes));
}

bool has_unsent(const Fd& socket) {
  int bytes = 0;
  return socket && ::ioctl(socket.get(), SIOCOUTQ, &bytes) == 0 && bytes > 0;
}

}  // namespace

bool Publisher::begin_term(protocol::Term term) {
  const std::lock_guard lock(mutex_);
  const bool follows = term_ == 0 || term == term_ + 1;
  term_ = term;
  if (!follows) drop_all();
  return follows;
}

Time Publisher::send(protocol::Term term, Datagrams& datagrams, const std::vector<std::string>& listed,
                     const Note& note) {
  const std::lock_guard lock(mutex_);
  if (term != term_) return Time::max();
  if (listed != listed_) follow_list(listed);
  if (const uint64_t dropped = datagrams.take_dropped()) count_drops(as_too_many("any destination"), dropped);
  if (bytes_ == 0 && drops_.empty() && !datagrams.has_ended_ones()) return Time::max();
  const Time now = Clock::now();
  while (datagrams.has_ended_ones()) enqueue(datagrams.take_first());
  Time due = Time::max();
  for (auto& [name, destination] : destinations_)
    due = std::min(due, serve(name, destination, datagrams.licence()));
  return std::min(due, report_drops(note, now));
}

void Publisher::follow_list(const std::vector<std::string>& listed) {
  listed_ = listed;
  for (auto one = destinations_.begin(); one != destinations_.end();) {
    auto& [name, destination] = *one;
    const bool stays = std::ranges::count(listed, name) > 0;
    if (!stays) count_drops(as_unlisted(name), destination.queue.size());
    while (!stays && !destination.queue.empty()) pop(destination);
    one = stays ? std::next(one) : destinations_.erase(one);
  }
  for (const std::string& name : listed) destinations_.try_emplace(name);
}

// The destination that is furthest behind makes room, so that it costs no other a datagram.
void Publisher::enqueue(Waiting taken) {
  auto waiting = std::make_shared<const Waiting>(std::move(taken));
  const std::string_view wanted = Datagram::read(waiting->data).destination;
  for (auto& [name, destination] : destinations_) {
    if (!wanted.empty() && wanted != name) continue;
    destination.queue.push_back(waiting);
    destination.bytes += waiting->data.size() + Datagrams::kOverhead;
    bytes_ += kPlaceInQueue;
  }
  if (waiting.use_count() == 1) {
    const bool is_named = !wanted.empty() && drops_.size() < kMostNamedCauses &&
                          wanted.find_first_not_of("0123456789abcdef.:[]") == std::string::npos;
    return count_drops(as_unlisted(is_named ? wanted : "a destination"), 1);
  }
  bytes_ += std::exchange(waiting, nullptr)->data.size() + Datagrams::kOverhead;
  while (bytes_ > Datagrams::kMaxBytes) {
    auto& [name, last] =
        *std::ranges::max_element(destinations_, {}, [](auto& one) { return one.second.bytes; });
    count_drops(as_too_many(name), 1);
    pop(last);
  }
}

void Publisher::pop(Destination& from) {
  const uint64_t size = from.queue.front()->data.size() + Datagrams::kOverhead;
  from.bytes -= size;
  bytes_ -= kPlaceInQueue + (from.queue.front().use_count() == 1 ? size : 0);
  from.queue.pop_front();
}

// The socket is not connected, so a receiver that is away costs no later datagram.
Time Publisher::serve(const std::string& name, Destination& to, const Datagrams::Licence& licence) {
  for (size_t count = 0; !to.queue.empty() && to.queue.front()->epoch_end <= licence.released; ++count) {
    const Datagram datagram = Datagram::read(to.queue.front()->data);
    Result<> sent = prepare(name, to, datagram.hops);
    const Time now = Clock::now();  // last of all: a host that has stalled must not follow its successor
    if (now >= licence.until) break;
    if (now < licence.from || count == kMostAtOnce) return std::max(now, licence.from);
    if (sent && ::sendto(to.socket.get(), datagram.payload.data(), datagram.payload.size(), 0,
                         to.address.get(), to.address.size) < 0) {
      if (errno == EAGAIN) {
        to.full_since = to.full_since.value_or(now);
        return now + std::clamp((now - *to.full_since) / 4, kLeastRoomInterval, kStuckAfter / 10);
      }
      sent = fail_errno("send");
    }
    if (!sent) count_drops(fmt::format("to {}: {}", name, sent.error().message), 1);
    to.last_sent = now;
    to.full_since.reset();
    pop(to);
  }
  return Time::max();
}

Result<> Publisher::prepare(const std::string& name, Destination& to, int hops) {
  if (!to.socket) {
    to.address = CCR_TRY(net::Address::parse(name).and_then(net::resolve));
    Fd socket(::socket(to.address.get()->sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    const int yes = 1;
    if (!socket || ::setsockopt(socket.get(), SOL_SOCKET, SO_BROADCAST, &yes, sizeof yes) != 0)
      return fail_errno("make a socket");
    to.socket = std::move(socket);
  }
  if (std::exchange(to.hops, hops) == hops) return {};
  const bool is_ipv4 = to.address.get()->sa_family == AF_INET;
  ::setsockopt(to.socket.get(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6,
               is_ipv4 ? IP_MULTICAST_TTL : IPV6_MULTICAST_HOPS, &hops, sizeof hops);
  return {};
}

std::optional<uint64_t> Publisher::backlog(Time now) {
  const std::lock_guard lock(mutex_);
  std::optional<uint64_t> bytes;
  for (const auto& [name, to] : destinations_) {
    if (to.full_since && now - *to.full_since >= kStuckAfter) continue;
    if (!to.queue.empty() || (now - to.last_sent < kStuckAfter && has_unsent(to.socket)))
      bytes = bytes.value_or(0) + to.bytes;
  }
  return bytes;
}

void Publisher::on_term_elsewhere(protocol::Term term, const Note& note) {
  std::unique_lock lock(mutex_);
  if (term <= term_ || (bytes_ == 0 && drops_.empty())) return;
  lock.unlock();
  give_up(note);
}

void Publisher::give_up(const Note& note) {
  const std::lock_guard lock(mutex_);
  drop_all();
  for (auto& [cause, drops] : drops_) drops.next_report = {};
  report_drops(note, Clock::now());
  drops_.clear();
}

void Publisher::drop_all() {
  for (auto& [name, destination] : destinations_) {
    count_drops(fmt::format("to {}, which were waiting when this host ceased to be the primary", name),
                destination.queue.size());
    while (!destination.queue.empty()) pop(destination);
  }
}

void Publisher::count_drops(const std::string& cause, uint64_t count) {
  if (count > 0) drops_[cause].unreported += count;
}

Time Publisher::report_drops(const Note& note, Time now) {
  std::erase_if(drops_,
                [&](const auto& one) { return one.second.unreported == 0 && now >= one.second.next_report; });
  Time due = Time::max();
  for (auto& [cause, drops] : drops_) {
    if (now >= drops.next_report) {
      note(fmt::format("dropped {} of its datagrams {}", std::exchange(drops.unreported, 0), cause));
      drops.next_report = now + kReportInterval;
    }
    due = std::min(due, drops.next_report);
  }
  return due;
}

}  // namespace ccr::copy
