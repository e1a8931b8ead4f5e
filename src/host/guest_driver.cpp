#include "host/guest_driver.h"

#include <unistd.h>

namespace ccr::host {
namespace {

constexpr Duration kChunkSlice = 500us;  // then acknowledgements and heartbeats get their turn
constexpr Duration kLogInterval = 5ms;   // a guest that floods its log is slowed, and its host is not

}  // namespace

GuestDriver::GuestDriver(Services& services, net::Loop& loop, const protocol::Spec& spec,
                         std::shared_ptr<const image::Image> image,
                         std::unique_ptr<channel::GuestProcess> guest)
    : services_(services),
      loop_(loop),
      spec_(spec),
      image_(std::move(image)),
      guest_(std::move(guest)),
      pacer_(spec) {
  wake_watch_ = loop.watch(guest_->wake_fd(), EPOLLIN | EPOLLET, [](uint32_t) {});
  log_watch_ = loop.watch(guest_->log_fd(), EPOLLIN, [this](uint32_t) {
    if (!read_log()) return void(log_watch_ = {});
    log_watch_.set_events(0);
    log_timer_ = loop_.at(Clock::now() + kLogInterval, [this] {
      if (log_watch_) log_watch_.set_events(EPOLLIN);
    });
  });
}

bool GuestDriver::read_log() {
  std::array<char, 16 * kKiB> text;
  const ssize_t size = ::read(guest_->log_fd(), text.data(), text.size());
  if (size > 0) services_.logs.add(spec_, {text.data(), static_cast<size_t>(size)});
  return size > 0;
}

Result<bool> GuestDriver::started() {
  if (const std::optional<channel::Crash> crash = guest_->check(Clock::now())) {
    read_log();
    const std::string log = services_.logs.read(spec_.id, 0).text;
    const std::string_view lines = std::string_view(log).substr(0, log.find_last_not_of('\n') + 1);
    const std::string_view last_line = lines.substr(lines.rfind('\n') + 1).substr(0, 200);
    return fail("the guest did not start: {}{}{}", crash->reason, last_line.empty() ? "" : ": ", last_line);
  }
  return guest_->ready();
}

Result<bool> GuestDriver::take_chunk(protocol::Primary& primary, Time now) {
  const std::optional<channel::Chunk> chunk = CCR_TRY(guest_->peek());
  if (!chunk) return false;
  encoded_.clear();
  const Time began = Clock::now();
  CCR_TRY(encoder_.encode(chunk->delta, image_->page_count(), throttle_.effort(now), encoded_));
  const Duration encoding_time = Clock::now() - began;
  encoding_total_ += encoding_time;
  const bool digest = chunk->ends_epoch && digest_request_ != 0 && chunk->request >= digest_request_;
  if (digest) digest_request_ = 0;
  const protocol::Index index =
      primary.on_chunk({encoded_, chunk->output, chunk->ends_epoch, chunk->events_consumed}, digest);
  throttle_.on_chunk(*chunk, primary.log().bytes_between(index - 1, index), encoding_time, now);
  guest_->pop();

  if (chunk->ends_epoch) {
    ++epochs_closed_;
    pauses_.add(chunk->pause, now);
    if (chunk->first_send) held_since_.emplace_back(index, *chunk->first_send);
  }
  const auto is_done = [&](Waiter& waiter) { return waiter(*chunk, primary); };
  waiters_.remove_if(is_done);
  window_waiters_.remove_if(is_done);
  return true;
}

void GuestDriver::take_chunks(protocol::Primary& primary, Time now) {
  guest_->stay_awake();
  while (!garbled_ && (primary.has_room() || primary.stopping())) {
    const Result<bool> taken = take_chunk(primary, now);
    if (!taken) {
      garbled_ = true;
      primary.on_crash({"it overwrote the runtime's memory: " + taken.error().message}, now);
    }
    if (!taken.value_or(false) || (!primary.stopping() && Clock::now() - now >= kChunkSlice)) break;
    if (primary.replicas().awaits_epoch_end() && primary.log().last().ends_epoch != 0) break;
  }
  if (const std::optional<channel::Crash> crash = guest_->check(now)) {
    primary.on_crash({crash->reason, crash->in_timer, crash->event, crash->connection}, now);
  }
}

Time GuestDriver::settle(protocol::Primary& primary, Time now) {
  const channel::GuestCounters counters = guest_->counters();
  channel::Pacing pacing = pacer_.pacing(primary, epochs_closed_, counters.faults, now);
  const std::optional<Time> batch_due = pacing.fixed ? std::nullopt : metronome_.awaited_until(now);
  if (batch_due) pacing.epochs_allowed = 0;
  pacing.busy_epoch = std::max(pacing.busy_epoch, metronome_.period());  // one epoch takes a whole batch
  throttle_.restrain(pacing, primary, counters, now);
  guest_->set_pacing(pacing);
  guest_->flush();
  for (; !held_since_.empty() && held_since_.front().first <= primary.released(); held_since_.pop_front()) {
    const Duration held = now - held_since_.front().second;
    holds_.add(held, now);
    metronome_.on_release(held);
  }
  dirty_rate_.sample(counters.dirty_bytes, now);
  epoch_rate_.sample(epochs_closed_, now);
  if (metronome_.wants_sample(now)) metronome_.sample(cpu_wait_.total(), core_use_.since_last_call(now), now);
  return guest_->arm(primary.has_room()) ? batch_due.value_or(Time::max()) : now;
}

std::optional<bool> GuestDriver::finish(protocol::Primary& primary, Time now) {
  guest_->stop();
  if (!guest_->stopped()) return std::nullopt;
  take_chunks(primary, now);
  read_log();
  return !garbled_ && guest_->roll_back();
}

void GuestDriver::open_window(PageNumber first, PageNumber end, Promise<protocol::Index> as_of) {
  guest_->set_copy_window(first, end);
  guest_->request_epoch();
  window_waiters_.emplace_back(
      [end, as_of = std::move(as_of)](const channel::Chunk& chunk, protocol::Primary& primary) {
        if (chunk.window_end < end) return false;
        as_of->set_value(primary.log().last().index - 1);
        return true;
      });
}

void GuestDriver::close_window(Promise<protocol::Index> epoch_end) {
  guest_->set_copy_window(0, 0);
  await_epoch(std::move(epoch_end));
  window_waiters_.splice(window_waiters_.end(), waiters_, std::prev(waiters_.end()));
}

void GuestDriver::abandon_window() {
  guest_->set_copy_window(0, 0);
  window_waiters_.clear();
}

void GuestDriver::await_epoch(Promise<protocol::Index> epoch_end) {
  waiters_.emplace_back([request = guest_->request_epoch(), epoch_end = std::move(epoch_end)](
                            const channel::Chunk& chunk, protocol::Primary& primary) {
    if (!chunk.ends_epoch || chunk.request < request) return false;
    epoch_end->set_value(primary.log().last().index);
    return true;
  });
}

void GuestDriver::begin_digest(const Promise<Digesting>& begun) {
  Result<channel::DigestRequest> request =
      digesting_ ? fail("another `ccr verify` is running") : guest_->request_digest();
  if (!request) return begun->set_value(tl::unexpected(request.error()));
  digesting_ = true;
  digest_request_ = request->request;
  auto scan = std::make_shared<image::DigestScan>(image_, request->table.hashes, request->table.owner);
  waiters_.emplace_back([this, scan, begun](const channel::Chunk&, protocol::Primary& primary) {
    if (digest_request_ != 0) return false;
    Digesting digesting{primary.log().last(), scan, {}};
    for (const protocol::Follower& follower : primary.replicas().followers()) {
      if (follower.recorded) digesting.replicas.push_back(follower.member());
    }
    begun->set_value(std::move(digesting));
    return true;
  });
}

void GuestDriver::end_digest() {
  if (std::exchange(digesting_, false)) guest_->end_digest();
}

void GuestDriver::report(control::PrimaryReport& report, Time now) {
  report.dirty_bytes = guest_->counters().dirty_bytes;
  report.encoding_us = encoding_total_ / 1us;
  report.dirty_bytes_per_second = dirty_rate_.per_second();
  report.epochs_per_second = epoch_rate_.per_second();
  report.hold_p99_us = holds_.p99_us(now);
  report.guest_pause_p99_us = pauses_.p99_us(now);
  report.throttled = throttle_.reason(now);
}

}  // namespace ccr::host
