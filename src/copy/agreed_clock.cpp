#include "copy/agreed_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/hash.h"

namespace ccr::copy {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kAnswerLimit = 250ms;  // bounds the error of a reading
constexpr size_t kMaxPeers = 8;
constexpr size_t kEnoughAnswers = 4;  // with these, two wrong clocks are outvoted
// Listing a fleet is dear, and a host that starts makes itself known by asking.
constexpr Duration kFirstListInterval = 2s;
constexpr Duration kLastListInterval = 5min;
constexpr Duration kStaleListing = 10s;  // after a power cut, etcd may list dead hosts for less than this
constexpr Duration kReportedError = 1s;

Duration wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace

AgreedClock::AgreedClock(directory::Directory& directory, const net::Datagrams& datagrams,
                         std::string address)
    : directory_(directory),
      datagrams_(datagrams),
      address_(std::move(address)),
      list_interval_(kFirstListInterval) {}

std::optional<Duration> AgreedClock::held() const {
  return is_agreed_ ? std::optional(offset()) : std::nullopt;
}

Duration AgreedClock::now() const {
  return is_agreed_ ? offset() + Clock::now().time_since_epoch() : wall_time();
}

void AgreedClock::step(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!wants_peers_) list_interval_ = kFirstListInterval;
  const bool lists = wants_peers_ && Clock::now() >= next_list_;
  lock.unlock();
  hold_round(lists, stop);
  next_round_ = Clock::now() + kRoundInterval;
  if (!lists) return;
  next_list_ = Clock::now() + list_interval_;
  list_interval_ = std::min(2 * list_interval_, kLastListInterval);
}

void AgreedClock::settle(const std::stop_token& stop) {
  if (!has_compared_three_) hold_round(true, stop);
}

void AgreedClock::hold_round(bool lists_hosts, const std::stop_token& stop) {
  const std::vector<std::string> listed = lists_hosts ? draw_hosts() : std::vector<std::string>();
  const std::lock_guard one_round(round_mutex_);
  std::unique_lock lock(mutex_);
  for (const std::string& address : listed) prefer(address);
  for (const auto& [address, answer] : std::exchange(answers_, {})) prefer(address);
  has_news_ = false;
  round_ = random_id();
  asked_ = Clock::now();
  for (const std::string& peer : peers_) send(peer, ClockMessage::Kind::kQuestion, round_);
  const size_t asked = peers_.size();
  changed_.wait_until(lock, stop, asked_ + kAnswerLimit, [&] { return answers_.size() >= asked; });
  round_ = 0;
  wants_peers_ = answers_.size() < kEnoughAnswers;
  std::vector<ClockAnswer> answers;
  answers.reserve(answers_.size());
  for (const auto& [address, answer] : answers_) answers.push_back(answer);
  lock.unlock();

  const Duration wall = wall_time();
  const Duration own = wall - Clock::now().time_since_epoch();
  const std::optional<Duration> agreed = vote(own, held(), answers);
  // Hosts that are alive and never answer have UDP blocked. No better clock will come.
  if (agreed || (!listed.empty() && Clock::now() - started_ > kStaleListing)) offset_ = agreed.value_or(own);
  is_agreed_ = agreed.has_value();
  if (answers.size() >= 2) has_compared_three_ = true;
  if (asked > 0) report(agreed ? std::optional(own - *agreed) : std::nullopt);
}

std::vector<std::string> AgreedClock::draw_hosts() {
  std::vector<std::string> addresses;
  for (const directory::HostInfo& host :
       directory_.hosts_nearby(kRoundInterval).value_or(std::vector<directory::HostInfo>())) {
    if (host.address != address_) addresses.push_back(host.address);
  }
  std::ranges::shuffle(addresses, std::mt19937_64(random_id()));
  addresses.resize(std::min(addresses.size(), kMaxPeers));
  return addresses;
}

void AgreedClock::prefer(const std::string& address) {
  std::erase(peers_, address);
  peers_.insert(peers_.begin(), address);
  if (peers_.size() > kMaxPeers) peers_.pop_back();
}

void AgreedClock::send(const std::string& to, ClockMessage::Kind kind, uint64_t round) const {
  const Result<net::Address> address = net::Address::parse(to);
  if (!address) return;
  const Duration agreed = is_agreed_ ? now() : 0ns;
  datagrams_.send(*address, ClockMessage{kind, round, wall_time(), agreed, address_}.encode());
}

void AgreedClock::on_datagram(ByteView datagram) {
  const std::optional<ClockMessage> message = ClockMessage::decode(datagram);
  if (!message || message->sender == address_) return;
  const bool is_question = message->kind == ClockMessage::Kind::kQuestion;
  if (is_question) send(message->sender, ClockMessage::Kind::kAnswer, message->round);
  const std::lock_guard lock(mutex_);
  const Time now = Clock::now();
  if (!is_question && message->round == round_ && now <= asked_ + kAnswerLimit) {
    answers_.emplace(message->sender, ClockAnswer{*message, asked_, now});
    if (answers_.size() >= peers_.size()) changed_.notify_all();
  } else if (is_question && wants_peers_ &&
             (!is_agreed_ || std::ranges::count(peers_, message->sender) == 0)) {
    prefer(message->sender);
    has_news_ = true;
    changed_.notify_all();
  }
}

void AgreedClock::report(std::optional<Duration> error) {
  Health health = Health::kAlone;
  if (error) health = std::chrono::abs(*error) < kReportedError ? Health::kRight : Health::kWrong;
  if (std::exchange(health_, health) == health) return;
  if (!error) {
    spdlog::warn("no other host answers by UDP, so this machine's clock is unchecked");
  } else if (health == Health::kWrong) {
    spdlog::warn("this machine's clock is {:+.1f} s off the time that the hosts agree on",
                 to_seconds(*error));
  } else {
    spdlog::info("this machine's clock shows the time that the hosts agree on");
  }
}

}  // namespace ccr::copy
