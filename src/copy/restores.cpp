#include "copy/restores.h"

#include "base/json.h"

#include "base/hash.h"
#include "copy/transfers.h"
#include "resync/restore.h"
#include "witness/direct_file.h"

namespace ccr::copy {
namespace {

constexpr Duration kStalledRestoreAfter = 1min;  // without one read of the witness's disk
constexpr uint64_t kDecodingBytes = 16 * kMiB;
constexpr uint64_t kMostReadingBytes = 96 * kMiB;  // five segments of a log, or the blocks' buffers
constexpr Duration kLongestWaitForTurn = 3s;       // since another's began or ended: that may have stalled

// Those who share the host's memory for one kind of work. A witness's reading has a queue of its own, since
// restores that hold their turns wait for it.
struct Queue {
  std::mutex mutex;
  std::condition_variable ended;
  int count = 0;
  Time changed_at{};
};

// A restore may go on while the process exits.
Queue& rebuilds() {
  static auto* const queue = new Queue;
  return *queue;
}
Queue& readings() {
  static auto* const queue = new Queue;
  return *queue;
}

// A share of that memory. It blocks while others hold so much that not even `least` is left.
class Turn {
 public:
  Turn(Queue& queue, MemoryBudget& memory, uint64_t least, uint64_t most) : queue_(queue) {
    std::unique_lock lock(queue.mutex);
    while (queue.count > 0 && memory.book_buffers(0, least).bytes() < least &&
           Clock::now() < queue.changed_at + kLongestWaitForTurn)
      queue.ended.wait_until(lock, queue.changed_at + kLongestWaitForTurn);
    booking_ = memory.book_buffers(least, most);
    ++queue.count;
    queue.changed_at = Clock::now();
  }
  Turn(const Turn&) = delete;
  ~Turn() {
    const std::scoped_lock lock(queue_.mutex);
    booking_ = {};
    --queue_.count;
    queue_.changed_at = Clock::now();
    queue_.ended.notify_all();
  }

  uint64_t bytes() const { return booking_.bytes(); }

 private:
  Queue& queue_;
  MemoryBudget::Booking booking_;
};

// Reads at full speed, for as long as somebody waits for the result.
class RestorePace final : public witness::Pace {
 public:
  RestorePace(resync::RestoreSender& sender, std::atomic<int>& percent)
      : sender_(sender), percent_(percent) {}

  Result<> admit(size_t /*bytes*/) override {
    const Result<> shown = sender_.show_progress();
    return shown.map_error([](const Error& error) { return Error{error.message, ECANCELED}; });  // no damage
  }
  bool is_urgent() const override { return true; }
  void report(double fraction_done) override { percent_ = static_cast<int>(100 * fraction_done); }

 private:
  resync::RestoreSender& sender_;
  std::atomic<int>& percent_;
};

// While this lives, a witness in this process can find the Rebuild by its id, and fill it without the link.
class Offer {
 public:
  explicit Offer(std::shared_ptr<resync::Rebuild> rebuild) {
    const std::scoped_lock lock(all().mutex);
    all().by_id[id_] = std::move(rebuild);
  }
  Offer(const Offer&) = delete;
  ~Offer() { take(id_); }

  uint64_t id() const { return id_; }

  static std::shared_ptr<resync::Rebuild> take(uint64_t id) {
    const std::scoped_lock lock(all().mutex);
    auto found = all().by_id.extract(id);
    return found ? std::move(found.mapped()) : nullptr;
  }

 private:
  struct All {
    std::mutex mutex;
    std::map<uint64_t, std::shared_ptr<resync::Rebuild>> by_id;
  };
  static All& all() {
    static auto* const all = new All;  // a restore may go on while the process exits
    return *all;
  }

  const uint64_t id_ = random_id();
};

}  // namespace

RestoreRequest RestoreRequest::from_hello(const nlohmann::json& hello) {
  return {hello.at("term"), hello.value("rebuild", uint64_t{0})};
}

Result<> send_restore(const std::stop_token& stop, net::BlockingLink link, witness::Store& store,
                      MemoryBudget& memory, protocol::Index index, uint64_t rebuild,
                      std::atomic<int>& percent) {
  const std::stop_callback on_stop(stop, link.canceller());
  const uint64_t reading_bytes = std::min(store.disk_bytes(), kMostReadingBytes);
  const Turn turn(readings(), memory, reading_bytes, reading_bytes);
  resync::RestoreSender sender(link);
  RestorePace pace(sender, percent);
  if (rebuild == 0) {
    return sender.end(
        store.snapshot(index, pace).and_then([&](const std::unique_ptr<image::Snapshot>& snapshot) {
          return resync::put_snapshot(*snapshot, sender);
        }));
  }
  const std::shared_ptr<resync::Rebuild> here = Offer::take(rebuild);
  return sender.end(here ? store.read_stored(index, pace, *here) : store.read_stored(index, pace, sender));
}

Result<std::shared_ptr<resync::Rebuild>> rebuild_into(const std::shared_ptr<image::Image>& image,
                                                      MemoryBudget& memory,
                                                      resync::IfDifferent if_different) {
  using resync::Rebuild;
  // A small guest's log is soon applied, whatever the buffers.
  const size_t most = std::clamp<size_t>(image->page_count() * kPageSize / 2, Rebuild::kLeastBufferBytes,
                                         Rebuild::kMostBufferBytes);
  const auto turn = std::make_shared<Turn>(rebuilds(), memory, Rebuild::kLeastBufferBytes + kDecodingBytes,
                                           most + kDecodingBytes);
  const auto has_room = [&memory, turn, image](uint64_t bytes) {
    return memory.has_room_to_restore(*image, bytes);
  };
  return Rebuild::into(image, has_room, if_different, turn->bytes() - kDecodingBytes);
}

Result<protocol::Holding> fetch_restore(Services& services, const protocol::Member& witness,
                                        protocol::Term term, const std::shared_ptr<image::Image>& image) {
  const std::shared_ptr<resync::Rebuild> rebuild =
      CCR_TRY(rebuild_into(image, services.memory, resync::IfDifferent::kFail));
  const Offer offer(rebuild);
  net::BlockingLink link = CCR_TRY(
      dial_copy(services, witness, {{"purpose", kRestorePurpose}, {"term", term}, {"rebuild", offer.id()}}));
  link.set_timeout(kStalledRestoreAfter);
  const std::stop_callback on_stop(services.workers.stop_token(), link.canceller());
  protocol::Checkpoint end = CCR_TRY(resync::receive_restore(link, *rebuild));
  return protocol::Holding{rebuild->take_tail(), std::move(end.streams), end.position.index};
}

}  // namespace ccr::copy
