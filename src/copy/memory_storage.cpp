#include "copy/memory_storage.h"

#include <spdlog/spdlog.h>

#include "base/heap.h"
#include "protocol/timing.h"

namespace ccr::copy {
namespace {

constexpr uint64_t kMaxBacklogBytes = 32 * kMiB;
constexpr Duration kWorkSlice = 200us;
constexpr double kCoresShortAbove = 0.5;
static_assert(2 * Batching::kMaxAge < protocol::kMaxApplyLag);

Result<channel::ProgramInfo> inspect(const Blob& program) { return channel::inspect_program(program.view()); }

}  // namespace

MemoryStorage::MemoryStorage(Services& services, const protocol::Spec& spec,
                             std::shared_ptr<image::Image> image)
    : services_(services), spec_(spec), image_(std::move(image)) {}

MemoryStorage::~MemoryStorage() {
  if (mirror_) mirror_->cancel();
}

Result<> MemoryStorage::prepare_to_fill() {
  widen_this_threads_arena();  // for the entries that pile up meanwhile
  mirror_ =
      CCR_TRY(image::Mirror::to_fill(image_, std::bind_front(&MemoryBudget::has_room, &services_.memory)));
  return {};
}

channel::GuestOptions MemoryStorage::guest_options() const {
  return {services_.keeper.program_path(spec_.program_hash),
          image_->fd(),
          spec_.heap_bytes,
          Duration(spec_.hang_limit_ns),
          mirror_ ? mirror_->unfilled_blocks() : 0,
          services_.clock->offset(),
          static_cast<uint16_t>(spec_.port)};
}

void MemoryStorage::apply(const protocol::Entry& entry) {
  if (!health_) return;
  backlog_.push_back({entry, Clock::now()});
  backlog_bytes_ += entry.size();
}

Duration MemoryStorage::lag() const { return backlog_.empty() ? 0ns : Clock::now() - backlog_.front().since; }

// During a fill entries wait for their blocks, and no takeover waits for them.
bool MemoryStorage::backlogged() const {
  return backlog_bytes_ > kMaxBacklogBytes ||
         (lag() > protocol::kMaxApplyLag && mirror_ && mirror_->filled());
}

bool MemoryStorage::is_far_behind() const { return lag() > protocol::kFarBehindAfter; }

Result<> MemoryStorage::apply_backlog(Time until) {
  while (!backlog_.empty() && Clock::now() < until) {
    if (!mirror_) return fail("a former primary's copy cannot follow another primary");
    protocol::Entry& entry = backlog_.front().entry;
    if (entry.is_spilled()) entry = CCR_TRY(entry.read_back());
    if (!CCR_TRY(mirror_->apply(entry))) break;
    if (entry.position.index == digest_at_) digest_ = CCR_TRY(mirror_->begin_digest());
    backlog_bytes_ -= entry.size();
    backlog_.pop_front();
  }
  return {};
}

// A batch delays acknowledgements, which is worth its gain only while cores are short.
Time MemoryStorage::batch_due() {
  const bool may_wait =
      !is_in_batch_ && mirror_ && mirror_->filled() && services_.pollers.core_use() > kCoresShortAbove;
  return may_wait ? batching_.due(backlog_bytes_, backlog_.front().since) : Time();
}

Time MemoryStorage::work(Time now) {
  const Time due = backlog_.empty() ? Time::max() : batch_due();
  if (health_ && due <= now) {
    const Time began = Clock::now();
    const uint64_t bytes = backlog_bytes_;
    health_ = apply_backlog(began + kWorkSlice);
    batching_.on_applied(bytes - backlog_bytes_, Clock::now() - began);
    is_in_batch_ = !backlog_.empty();
  }
  if (!health_ && !backlog_.empty()) {
    backlog_.clear();
    if (mirror_) mirror_->cancel();
    return now;
  }
  if (digest_ && now >= digest_expiry_) digest_.reset();
  if (mirror_) keep_guest_parked(now);
  if (!backlog_.empty()) return std::max(due, now);
  return program_check_.valid() && mirror_ ? now + kProgramPollInterval : Time::max();
}

// A child of fork copies up to half of the heap, and its parent may then fill the rest.
void MemoryStorage::book_for_child() {
  if (program_.may_fork && !services_.memory.overcommits())
    for_child_ = services_.memory.book(spec_.heap_bytes / 2);
}

Result<> MemoryStorage::inspect_program() {
  program_ = CCR_TRY(services_.keeper.load_program(spec_).and_then(inspect));
  book_for_child();
  return {};
}

Result<bool> MemoryStorage::check_program() {
  if (!program_check_.valid()) {
    std::promise<Result<channel::ProgramInfo>> checked;
    program_check_ = checked.get_future();
    services_.workers.start(
        [&keeper = services_.keeper, spec = spec_, checked = std::move(checked)]() mutable {
          checked.set_value(keeper.load_program(spec).and_then(inspect));
        });
  }
  if (program_check_.wait_for(0s) != std::future_status::ready) return false;
  program_ = CCR_TRY(program_check_.get());
  return true;
}

// Linux drops a guest's write protection of a page that one thread maps while another punches it. A fill's
// threads and this one do both, so no page may be protected in that way until the fill is over.
void MemoryStorage::keep_guest_parked(Time now) {
  const BlockNumber unfilled = mirror_->unfilled_blocks();
  if (parked_) parked_->set_unfilled_blocks(unfilled);
  const bool wanted = unfilled == 0 || (program_.protects_after_fill && unfilled < image_->block_count());
  if (!wanted || now < next_parking_check_) return;
  next_parking_check_ = now + 200ms;
  if (parked_) {
    const std::optional<channel::Crash> crash = parked_->check(now);
    if (!crash) return;
    spdlog::warn("{}: the parked guest ended: {}", spec_.name, crash->reason);
    parked_.reset();
  } else if (const Result<bool> sound = check_program(); sound != true) {
    next_parking_check_ = sound ? now : now + 1s;  // without a sound program it is not ready to run
  } else if (unfilled > 0 && !program_.protects_after_fill) {
    next_parking_check_ = now;
  } else if (auto parked = channel::GuestProcess::park(guest_options())) {
    parked_ = std::move(*parked);
  } else {
    parking_failure_ = "its guest cannot start: " + parked.error().message;
    spdlog::warn("{}: {}", spec_.name, parking_failure_);
    next_parking_check_ = now + 1s;
  }
}

Result<std::unique_ptr<channel::GuestProcess>> MemoryStorage::resume_guest() {
  if (is_in_doubt()) condemn(mirror_->doubt().failure());
  CCR_TRY(Result<>(health_));
  if (mirror_) mirror_->cancel();
  mirror_.reset();
  digest_.reset();
  if (!parked_ || parked_->check(Clock::now())) {
    parked_.reset();
    if (!CCR_TRY(check_program())) return nullptr;
    parked_ = CCR_TRY(channel::GuestProcess::park(guest_options()));
  }
  parked_->resume();
  book_for_child();
  return std::move(parked_);
}

void MemoryStorage::mark_digest(protocol::Index index, Time now) {
  if (!mirror_ || !mirror_->filled() || index == digest_at_) return;
  digest_at_ = index;
  digest_.reset();
  digest_expiry_ = now + kCollectWithin;
}

DigestWork MemoryStorage::take_digest(protocol::Index index) {
  if (!digest_ || digest_at_ != index) return {};
  return [scan = std::move(digest_)] { return scan->finish(); };
}

}  // namespace ccr::copy
