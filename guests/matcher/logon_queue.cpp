#include "guests/matcher/logon_queue.h"

#include <cstdio>

namespace ccr::matcher {
namespace {

constexpr size_t kMaxInputBytes = 64 << 10;
constexpr size_t kSuspects = 1 << 15;
constexpr size_t kRounds = kSuspects / 4;
constexpr int64_t kGiveWayMs = 3;
constexpr int64_t kMinuteMs = 60'000;
constexpr uint32_t kSuspectMinutes = 2;
constexpr int kTimePerCheck = 5;  // in its own costs
constexpr int kTimePerRetry = 200;

}  // namespace

uint32_t hash_of_address(ccr_conn id) {
  const std::string_view peer = ccr_peer(id);
  return Name::hash(peer.substr(0, peer.rfind(':')));
}

bool LogonQueue::join(ccr_conn id, std::string_view name, std::string_view input) {
  const uint32_t address = hash_of_address(id);
  if (empty()) round_ = std::max(round_, highest_round_);
  return reserve_.spend_on([&] {
    suspect_until_.resize(kSuspects);
    last_rounds_.resize(kRounds);
    admitted_rounds_.resize(kRounds);
    const auto shorten = [](uint32_t hash) { return static_cast<uint16_t>(hash % kSuspects); };
    uint64_t& last_round = last_rounds_[Name::hash(name, address) % kRounds];
    Turns turn{{std::max(last_round, round_) + 1, id}};
    Applicant& applicant =
        waiting_[id] = {std::string(input),        shorten(address), shorten(Name::hash(name, address)),
                        shorten(Name::hash(name)), kClean,           {}};
    applicant.place = lanes_[kClean].insert(turn.extract(turn.begin()));
    last_round = applicant.place->first;
    highest_round_ = std::max(highest_round_, last_round);
  });
}

bool LogonQueue::keep(ccr_conn id, std::string_view input) {
  std::string& kept = waiting_.at(id).input;
  return kept.size() + input.size() <= kMaxInputBytes && reserve_.spend_spare_on([&] { kept += input; });
}

bool LogonQueue::will_serve(ccr_conn id) const { return has(id) && waiting_.at(id).lane != kNameFailed; }

std::string_view LogonQueue::input_of(ccr_conn id) const {
  return has(id) ? std::string_view(waiting_.at(id).input) : std::string_view();
}

std::string LogonQueue::leave(ccr_conn id) {
  const auto left = waiting_.extract(id);
  if (left.empty()) return {};
  lanes_[left.mapped().lane].erase(left.mapped().place);
  return std::move(left.mapped().input);
}

LogonQueue::Lane LogonQueue::lane_of(const Applicant& applicant, int64_t now_ms) const {
  const auto is_suspect = [&](uint16_t hash) { return now_ms / kMinuteMs < int64_t{suspect_until_[hash]}; };
  if (!is_suspect(applicant.address)) return kClean;
  return is_suspect(applicant.address_and_name) ? kNameFailed : kAddressFailed;
}

std::optional<ccr_conn> LogonQueue::next_turn(int64_t now_ms) {
  if (now_ms < next_check_ms_ + (session_waits_ && !session_went_last_ ? kGiveWayMs : 0)) return std::nullopt;
  for (const Lane lane : {kClean, kAddressFailed, kNameFailed}) {
    while (!lanes_[lane].empty() && (lane != kNameFailed || now_ms >= next_retry_ms_)) {
      const auto [round, id] = *lanes_[lane].begin();
      Applicant& first = waiting_.at(id);
      first.lane = std::max(lane, lane_of(first, now_ms));
      const uint64_t earliest = admitted_rounds_[first.name % kRounds] + 1;
      if (first.lane == lane && round >= earliest) {
        round_ = std::max(round_, round);
        session_went_last_ = false;
        return id;
      }
      Turns::node_type turn = lanes_[lane].extract(first.place);
      turn.key() = std::max(round, earliest);
      first.place = lanes_[first.lane].insert(std::move(turn));
    }
  }
  return std::nullopt;
}

bool LogonQueue::may_check(int64_t now_ms) {
  session_waits_ = now_ms < next_check_ms_ + (session_went_last_ && !empty() ? kGiveWayMs : 0);
  session_went_last_ |= !session_waits_;
  return !session_waits_;
}

bool LogonQueue::check(ccr_conn id, const Credential& trader, std::string_view password, int64_t now_ms) {
  const auto after = [&](int costs) {
    return now_ms + std::chrono::ceil<std::chrono::milliseconds>(costs * trader.cost).count();
  };
  next_check_ms_ = after(kTimePerCheck);
  session_waits_ = false;
  if (trader.accepts(password)) {
    if (!empty()) admitted_rounds_[Name::hash(trader.name.data()) % kRounds] = round_;
    return true;
  }
  next_retry_ms_ = after(kTimePerRetry);
  const uint32_t address = hash_of_address(id);
  if (reserve_.spend_on([&] { suspect_until_.resize(kSuspects); })) {
    suspect_until_[address % kSuspects] =
        suspect_until_[Name::hash(trader.name.data(), address) % kSuspects] =
            now_ms / kMinuteMs + kSuspectMinutes;
  }
  std::fprintf(stderr, "ccr-matcher: a wrong Password for %s came from %s\n", trader.name.data(),
               ccr_peer(id));
  return false;
}

}  // namespace ccr::matcher
