#include "guests/matcher/logon_queue.h"

#include <cstdio>

namespace ccr::matcher {
namespace {

constexpr size_t kMaxInputBytes = 64 << 10;
constexpr size_t kSuspects = 1 << 15;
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
  return reserve_.spend_on([&] {
    suspect_until_.resize(kSuspects);
    std::list<ccr_conn> place{id};
    waiting_.emplace(
        id, Applicant{std::string(input), static_cast<uint16_t>(address % kSuspects),
                      static_cast<uint16_t>(Name::hash(name, address) % kSuspects), kClean, place.begin()});
    lanes_[kClean].splice(lanes_[kClean].end(), place);
  });
}

bool LogonQueue::keep(ccr_conn id, std::string_view input) try {
  std::string& kept = waiting_.at(id).input;
  if (kept.size() + input.size() > kMaxInputBytes) return false;
  kept += input;
  return true;
} catch (const std::bad_alloc&) {
  return false;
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
  if (now_ms < next_check_ms_) return std::nullopt;
  for (const Lane lane : {kClean, kAddressFailed, kNameFailed}) {
    while (!lanes_[lane].empty() && (lane != kNameFailed || now_ms >= next_retry_ms_)) {
      Applicant& first = waiting_.at(lanes_[lane].front());
      first.lane = std::max(lane, lane_of(first, now_ms));
      if (first.lane == lane) return *first.place;
      lanes_[first.lane].splice(lanes_[first.lane].end(), lanes_[lane], first.place);
    }
  }
  return std::nullopt;
}

bool LogonQueue::check(ccr_conn id, const Credential& trader, std::string_view password, int64_t now_ms) {
  const auto after = [&](int costs) {
    return now_ms + std::chrono::ceil<std::chrono::milliseconds>(costs * trader.cost).count();
  };
  next_check_ms_ = after(kTimePerCheck);
  if (trader.accepts(password)) return true;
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
