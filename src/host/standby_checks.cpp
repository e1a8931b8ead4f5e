#include "host/standby_checks.h"

namespace ccr::host {
namespace {

constexpr Duration kAskAgainAfter = 100ms;
constexpr Duration kHoldsFor = 700ms;  // the test may have begun 250 ms before it was asked for
constexpr Duration kPatience = 500ms;  // outlasts an election
constexpr Duration kLeastPatience = 150ms;

}  // namespace

void StandbyChecks::ask(const std::string& address, Time now) {
  {
    const std::lock_guard lock(board_->mutex);
    Check& check = board_->checks[address];
    if (now - check.asked < kAskAgainAfter) return;
    check.asked = now;
  }
  links_.ask(address, notary::EtcdTest{}, kPatience, [board = board_, address, now](const auto& reply) {
    if (!reply) return;
    const std::lock_guard lock(board->mutex);
    Time& passed = board->checks[address].passed;
    passed = std::max(passed, now);
    board->changed.notify_all();
  });
}

// It keeps asking, since a link may have been down.
std::set<std::string> StandbyChecks::failing(std::set<std::string> addresses, Time asked) {
  const Time began = Clock::now();
  const Time deadline = std::clamp(asked + kReportLimit, began + kLeastPatience, began + kPatience);
  const auto have_all_passed = [&] {
    std::erase_if(addresses,
                  [&](const auto& address) { return began - board_->checks[address].passed < kHoldsFor; });
    return addresses.empty();
  };
  for (Time now = began; !addresses.empty() && now < deadline; now = Clock::now()) {
    for (const std::string& address : addresses) ask(address, now);
    std::unique_lock lock(board_->mutex);
    std::erase_if(board_->checks,
                  [&](const auto& one) { return now - one.second.asked > kHoldsFor + kPatience; });
    board_->changed.wait_until(lock, std::min(now + kAskAgainAfter, deadline), have_all_passed);
  }
  return addresses;
}

}  // namespace ccr::host
