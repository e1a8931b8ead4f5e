#include "tests/pacing/model_link.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"

namespace ccr::pacing {
namespace {

constexpr Duration kStep = 50us;
constexpr Duration kWanderInterval = 10ms;
constexpr uint64_t kResyncBlockBytes = 512 * kKiB;

}  // namespace

ModelLink::ModelLink(Shape shape, uint64_t seed)
    : shape_(std::move(shape)), random_(seed), share_(shape_.configured_rate), flows_(shape_.senders.size()) {
  for (Flow& flow : flows_) {
    flow.clock_offset = Duration(random_() % 1'000'000'000'000);
    flow.next_turn = now_ + Duration(random_() % protocol::kHeartbeatInterval.count());
    flow.progressed = now_;
  }
  for (size_t resync = 0; resync < shape_.resyncs; ++resync) send_resync_block();
}

ModelLink::Figures ModelLink::run(Duration time) {
  queue_delays_.clear();
  longest_silence_ = {};
  most_unsent_bytes_ = 0;
  uint64_t least_credit = kUnlimitedRate;
  for (const Time end = now_ + time; now_ < end; now_ += kStep) {
    while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
    for (size_t sender = 0; sender < flows_.size(); ++sender) take_turn(sender);
    wander();
    least_credit = std::min(least_credit, share_.credit(now_).bytes_per_second);
  }
  const auto take_rate = [&](uint64_t& bytes) {
    return static_cast<double>(std::exchange(bytes, 0)) / to_seconds(time);
  };
  Figures figures{.resync_rate = take_rate(resync_bytes_), .longest_silence = longest_silence_};
  figures.most_unsent_bytes = most_unsent_bytes_;
  figures.total_rate = figures.resync_rate;
  for (Flow& flow : flows_) figures.total_rate += figures.rates.emplace_back(take_rate(flow.stored_bytes));
  std::ranges::sort(queue_delays_);
  if (queue_delays_.empty()) queue_delays_.emplace_back();
  figures.queue_p99 = queue_delays_.at(queue_delays_.size() * 99 / 100);
  figures.least_credit = static_cast<double>(least_credit);
  figures.longest_queue = queue_delays_.back();
  return figures;
}

Duration ModelLink::lateness() { return Duration(random_() % (random_() % 200 == 0 ? 3'000'000 : 100'000)); }

void ModelLink::wander() {
  if (shape_.jitter == 0ns || now_.time_since_epoch() % kWanderInterval != 0ns) return;
  const Duration step = Duration(random_() % shape_.jitter.count()) - shape_.jitter / 2;
  shared_delay_ = std::clamp(shared_delay_ + step, 0ns, shape_.jitter);
}

void ModelLink::take_turn(size_t sender) {
  Flow& flow = flows_[sender];
  const ModelSender& model = shape_.senders[sender];
  flow.unsent_bytes =
      std::min(model.max_unsent_bytes, flow.unsent_bytes + model.offered_rate * to_seconds(kStep));
  most_unsent_bytes_ = std::max(most_unsent_bytes_, flow.unsent_bytes);
  if (now_ < flow.next_turn) return;
  flow.next_turn = now_ + lateness();
  if (now_ >= flow.next_heartbeat) {
    flow.next_heartbeat = now_ + protocol::kHeartbeatInterval;
    send(sender, 0);
  }
  for (const auto size = static_cast<double>(model.entry_bytes); flow.unsent_bytes >= size;) {
    if (!flow.allowance.spend(model.entry_bytes, flow.unacknowledged_bytes, now_)) return;
    flow.unsent_bytes -= size;
    flow.unacknowledged_bytes += model.entry_bytes;
    send(sender, model.entry_bytes);
  }
  flow.allowance.on_drained();
}

Time ModelLink::transmit(uint64_t bytes) {
  link_free_ = std::max(link_free_, now_);
  queue_delays_.push_back(link_free_ - now_);
  link_free_ += from_seconds(static_cast<double>(bytes) / shape_.rate);
  const Duration own_delay = shape_.jitter == 0ns ? 0ns : Duration(random_() % (2 * shape_.jitter.count()));
  return link_free_ + shape_.round_trip / 2 + shared_delay_ + own_delay;
}

void ModelLink::send(size_t sender, uint64_t bytes) {
  Flow& flow = flows_[sender];
  flow.last_arrival = std::max(flow.last_arrival, transmit(bytes) + lateness());
  const bool hungry = flow.allowance.hungry(now_);
  events_.emplace(flow.last_arrival, [this, &flow, sender, bytes, hungry, sent = now_ + flow.clock_offset] {
    flow.meter.on_heartbeat(1, sent, now_);
    if (bytes != 0) flow.meter.on_entry(bytes, hungry, now_);
    share_.report(sender, flow.meter.take(now_), now_);
    acknowledge(sender, bytes);
  });
}

void ModelLink::acknowledge(size_t sender, uint64_t bytes) {
  Flow& flow = flows_[sender];
  const Duration writing = from_seconds(static_cast<double>(bytes) / shape_.senders[sender].disk_rate);
  flow.disk_free = std::max(flow.disk_free, now_) + writing;
  const Credit credit = shape_.fixed_credit.value_or(share_.credit(now_));
  events_.emplace(flow.disk_free + shape_.round_trip / 2, [this, &flow, bytes, credit] {
    flow.allowance.on_credit(credit);
    if (bytes == 0) return;
    flow.allowance.on_acknowledged(bytes, now_);
    flow.unacknowledged_bytes -= bytes;
    flow.stored_bytes += bytes;
    longest_silence_ = std::max(longest_silence_, now_ - std::exchange(flow.progressed, now_));
  });
}

void ModelLink::send_resync_block() {
  events_.emplace(transmit(kResyncBlockBytes), [this] {
    resync_bytes_ += kResyncBlockBytes;
    const Time granted = std::max(now_, share_.on_resync_bytes(kResyncBlockBytes, now_).not_before);
    events_.emplace(granted + shape_.round_trip / 2, [this] { send_resync_block(); });
  });
}

}  // namespace ccr::pacing
