#include "posix/sockets/pipe.h"

#include <climits>

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"

namespace ccr::posix {
namespace {

class PipeEnd final : public File {
 public:
  explicit PipeEnd(int access) : File(Kind::kPipe) { flags = access; }
  ~PipeEnd() override { may_read() ? pipe->close_reader() : pipe->close_writer(); }

  long read(Buffer to, Peek peek) override { return pipe->read(to, peek); }
  long write(ByteView bytes) override { return pipe->write(bytes); }
  long unread() const override { return static_cast<long>(pipe->size()); }
  void describe(struct stat& status) const override {
    status.st_mode = S_IFIFO | S_IRUSR | S_IWUSR;
    status.st_ino = reinterpret_cast<uintptr_t>(pipe.get());
  }
  uint32_t events() const override {
    if (may_read()) return (pipe->size() != 0 ? kReadable : 0) | (pipe->is_broken() ? POLLHUP : 0);
    return (pipe->is_full() ? 0 : kWritable) | (pipe->is_broken() ? POLLERR : 0);
  }

  std::shared_ptr<Pipe> pipe;
};

long create_pipe(int* fds, int flags) {
  if ((flags & ~(O_NONBLOCK | O_CLOEXEC)) != 0) return refuse_variant(EINVAL, flags);
  const auto reader = make<PipeEnd>(O_RDONLY), writer = make<PipeEnd>(O_WRONLY);
  reader->pipe = writer->pipe = make<Pipe>(*reader, *writer, Pipe::kPipeCapacity);
  return install_pair(reader, writer, flags, fds);
}

}  // namespace

bool Pipe::is_full() const { return capacity_ - size() < PIPE_BUF; }

long Pipe::read(Buffer to, Peek peek) {
  const size_t count = bytes_.copy(to, peek.value_or(0));
  if (count == 0) return !is_broken() ? -EAGAIN : std::exchange(was_reset, false) ? -ECONNRESET : 0;
  const bool was_full = is_full();
  if (!peek) bytes_.pop(count);
  if (was_full && !is_full() && writer_ != nullptr) writer_->changed(kWritable);
  return static_cast<long>(count);
}

long Pipe::write(ByteView bytes) {
  if (is_broken()) return -EPIPE;
  if (bytes.empty()) return 0;
  const size_t room = capacity_ - size();
  if (room < std::min<size_t>(bytes.size(), PIPE_BUF)) return -EAGAIN;
  const size_t count = bytes_.push(bytes.first(std::min(bytes.size(), room)));
  if (count == 0) return refuse(ENOMEM, Reason::kMemory);
  reader_->changed(kReadable);
  return static_cast<long>(count);
}

void Pipe::close_reader() {
  reader_ = nullptr;
  if (writer_ != nullptr) writer_->changed();
}

void Pipe::close_writer() {
  writer_ = nullptr;
  if (reader_ != nullptr) reader_->changed();
}

void define_pipe_calls() {
  define(SYS_pipe2, create_pipe);
  define(SYS_pipe, [](int* fds) { return create_pipe(fds, 0); });
}

}  // namespace ccr::posix
