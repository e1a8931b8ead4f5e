#include "witness/async_writer.h"

#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/fd.h"
#include "base/mapping.h"

namespace ccr::witness {
namespace {

constexpr uint32_t kNeededFeatures = IORING_FEAT_SINGLE_MMAP | IORING_FEAT_NATIVE_WORKERS;

// Its submission queue has one slot.
class RingWriter final : public AsyncWriter {
 public:
  RingWriter(Fd ring, const io_uring_params& layout, Mapping queues, Mapping slot)
      : ring_(std::move(ring)), layout_(layout), queues_(std::move(queues)), slot_(std::move(slot)) {}

  bool start(int fd, ByteView bytes, uint64_t offset) override {
    io_uring_sqe request{};
    request.opcode = IORING_OP_WRITE;
    // A kernel worker makes the call. A first try on this thread would save a wake-up, but it can wait for
    // the file system's journal, or for a frozen file system.
    request.flags = IOSQE_ASYNC;
    request.rw_flags = RWF_DSYNC;
    request.fd = fd;
    request.addr = reinterpret_cast<uintptr_t>(bytes.data());
    request.len = static_cast<uint32_t>(bytes.size());
    request.off = offset;
    std::memcpy(slot_.data(), &request, sizeof request);

    ++word(layout_.sq_off.tail);
    enter(1, 0, 0);
    if (word(layout_.sq_off.head) == word(layout_.sq_off.tail)) return true;
    --word(layout_.sq_off.tail);
    return false;
  }

  std::optional<int> take_result() override {
    if (!has_result()) return std::nullopt;
    const auto* results = reinterpret_cast<const io_uring_cqe*>(queues_.data() + layout_.cq_off.cqes);
    const int result = results[word(layout_.cq_off.head) % layout_.cq_entries].res;
    ++word(layout_.cq_off.head);
    return result;
  }

  void wait() override {
    while (!has_result()) enter(0, 1, IORING_ENTER_GETEVENTS);
  }

 private:
  std::atomic_ref<uint32_t> word(uint32_t offset) const {
    return std::atomic_ref(*reinterpret_cast<uint32_t*>(queues_.data() + offset));
  }
  bool has_result() const { return word(layout_.cq_off.head) != word(layout_.cq_off.tail); }

  // The queues tell what came of it.
  void enter(unsigned submit, unsigned await, unsigned flags) const {
    ::syscall(SYS_io_uring_enter, ring_.get(), submit, await, flags, nullptr, size_t{0});
  }

  const Fd ring_;
  const io_uring_params layout_;
  const Mapping queues_;
  const Mapping slot_;
};

}  // namespace

std::unique_ptr<AsyncWriter> open_ring_writer(int event_fd) {
  io_uring_params layout{};
  Fd ring(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &layout)));
  if (!ring || (layout.features & kNeededFeatures) != kNeededFeatures) return nullptr;
  if (::syscall(SYS_io_uring_register, ring.get(), IORING_REGISTER_EVENTFD, &event_fd, 1) != 0)
    return nullptr;
  const size_t size = std::max(layout.sq_off.array + layout.sq_entries * sizeof(uint32_t),
                               layout.cq_off.cqes + layout.cq_entries * sizeof(io_uring_cqe));
  Result<Mapping> queues = Mapping::map(ring.get(), size, IORING_OFF_SQ_RING);
  Result<Mapping> slot = Mapping::map(ring.get(), sizeof(io_uring_sqe), IORING_OFF_SQES);
  if (!queues || !slot) return nullptr;
  return std::make_unique<RingWriter>(std::move(ring), layout, std::move(*queues), std::move(*slot));
}

}  // namespace ccr::witness
