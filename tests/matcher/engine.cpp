#include "tests/matcher/engine.h"

#include <fmt/format.h>

namespace ccr::testing {

void Firm::book(const Fields& report) {
  if (has_fields(report, "58=Out of memory")) ++refusals;
  if (has_fields(report, "150=F")) fills.try_emplace(report.at(17), report);
  if (has_fields(report, "150=F") || has_fields(report, "150=0")) {
    EXPECT_EQ(order_ids.try_emplace(report.at(11), report.at(37)).first->second, report.at(37));
  }
}

int64_t Firm::net_shares() const {
  int64_t net = 0;
  std::map<std::string, std::pair<int64_t, int64_t>> sum_and_total;  // by OrderID
  for (const auto& [id, fill] : fills) {
    const int64_t shares = std::stoll(fill.at(32));
    net += fill.at(54) == "1" ? shares : -shares;
    auto& [sum, total] = sum_and_total[fill.at(37)];
    sum += shares;
    total = std::max<int64_t>(total, std::stoll(fill.at(14)));
  }
  for (const auto& [id, shares] : sum_and_total) EXPECT_EQ(shares.first, shares.second) << "order " << id;
  return net;
}

void Engine::log_on(bool resets) {
  drop();
  trader_.reconnect();
  is_up = true;
  asked_up_to_ = 0;
  awaits_reset_ = false;
  if (resets) return start_numbers_again();
  send("35=A|98=0|108=30");
}

void Engine::insist() {
  while (!is_up) {
    log_on(false);
    read(1);
  }
}

void Engine::start_numbers_again() {
  if (awaits_reset_) return;
  trader_.next_sequence = next_in_ = 1;
  asked_up_to_ = 0;
  stored_.clear();
  awaits_reset_ = true;
  send("35=A|98=0|108=30|141=Y");
}

void Engine::log_out() {
  send("35=5");
  drop();
}

void Engine::drop() {
  keep(trader_.replies());
  trader_.disconnect();
  unread_.clear();
  is_up = is_cut_off = false;
}

void Engine::send(const std::string& fields) {
  const std::string bytes = trader_.encode(fields);
  if (!is_cut_off) keep(trader_.send_bytes(bytes));
}

void Engine::request(const std::string& fields) {
  const Stored& stored = stored_[trader_.next_sequence] = {fields + "|60=" + timestamp(), timestamp()};
  send(stored.fields);
}

void Engine::read(size_t most) {
  keep(trader_.replies());
  for (; most > 0 && !unread_.empty(); --most) {
    const Fields message = std::move(unread_.front());
    unread_.pop_front();
    take(message);
  }
  if (unread_.empty() && trader_.closed()) drop();
}

void Engine::keep(Replies replies) {
  for (Fields& reply : replies) {
    if (reply.contains(32)) firm.fills_on_the_wire.insert(reply.at(17));
    if (!is_cut_off) unread_.push_back(std::move(reply));
  }
}

void Engine::take(const Fields& message) {
  const std::string& type = message.at(35);
  const uint64_t sequence = std::stoull(message.at(34));
  if (awaits_reset_ && !message.contains(141)) return;
  awaits_reset_ = false;
  if (type == "2" || type == "3" || type == "5") ++session_faults;
  if (type == "5") return drop();
  if (sequence < next_in_ && !message.contains(43)) return log_out();
  if (message.at(52) < timestamp(-2min)) {
    if (sequence == next_in_) ++next_in_;
    send(fmt::format("35=3|45={}|373=10", sequence));
    if (type == "2" || type == "4") log_out();  // since a gap would stay open
    return;
  }
  if (type == "2") resend_from(std::stoull(message.at(7)));
  if (sequence > next_in_ && next_in_ > asked_up_to_) {
    asked_up_to_ = sequence;
    send(fmt::format("35=2|7={}|16=0", next_in_));
  }
  if (sequence != next_in_) return;
  next_in_ = type == "4" ? std::stoull(message.at(36)) : sequence + 1;
  if (type == "1") send("35=0|112=" + message.at(112));
  firm.book(message);
}

void Engine::resend_from(uint64_t first) {
  const auto fill_gap = [&](uint64_t next) {
    if (first < next) send(fmt::format("35=4|34={}|43=Y|123=Y|36={}", first, next));
    first = next + 1;
  };
  for (auto stored = stored_.lower_bound(first); stored != stored_.end(); ++stored) {
    const auto& [sequence, request] = *stored;
    fill_gap(sequence);
    send(fmt::format("34={}|43=Y|122={}|{}", sequence, request.time, request.fields));
  }
  fill_gap(trader_.next_sequence);
}

}  // namespace ccr::testing
