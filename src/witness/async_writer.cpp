#include "witness/async_writer.h"

#include <liburing.h>

namespace ccr::witness {
namespace {

class RingWriter final : public AsyncWriter {
 public:
  explicit RingWriter(const io_uring& ring) : ring_(ring) {}
  RingWriter(const RingWriter&) = delete;
  ~RingWriter() override { ::io_uring_queue_exit(&ring_); }

  bool start(int fd, ByteView bytes, uint64_t offset) override {
    // A request that the kernel refused is still queued, and the next submission would take it along.
    if (::io_uring_sq_ready(&ring_) != 0) return false;
    io_uring_sqe* const request = ::io_uring_get_sqe(&ring_);
    ::io_uring_prep_write(request, fd, bytes.data(), static_cast<unsigned>(bytes.size()), offset);
    request->rw_flags = RWF_DSYNC;
    // A kernel worker makes the call. A first try on this thread would save a wake-up, but it can wait for
    // the file system's journal, or for a frozen file system.
    ::io_uring_sqe_set_flags(request, IOSQE_ASYNC);
    return ::io_uring_submit(&ring_) == 1;
  }

  std::optional<int> take_result() override {
    io_uring_cqe* completion = nullptr;
    if (::io_uring_peek_cqe(&ring_, &completion) != 0) return std::nullopt;
    const int result = completion->res;
    ::io_uring_cqe_seen(&ring_, completion);
    return result;
  }

  void wait() override {
    for (io_uring_cqe* completion = nullptr; ::io_uring_wait_cqe(&ring_, &completion) != 0;) continue;
  }

 private:
  io_uring ring_;
};

}  // namespace

std::unique_ptr<AsyncWriter> open_ring_writer(int event_fd) {
  io_uring ring{};
  if (::io_uring_queue_init(1, &ring, 0) != 0) return nullptr;
  auto writer = std::make_unique<RingWriter>(ring);
  const bool is_usable =
      (ring.features & IORING_FEAT_NATIVE_WORKERS) != 0 && ::io_uring_register_eventfd(&ring, event_fd) == 0;
  return is_usable ? std::move(writer) : nullptr;
}

}  // namespace ccr::witness
