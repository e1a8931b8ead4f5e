// A connection within the program: two pipes.
#include "posix/sockets/pipe.h"
#include "posix/sockets/stream.h"

namespace ccr::posix {
namespace {

class LocalStream : public Stream {
 public:
  LocalStream(std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : input_(std::move(input)), output_(std::move(output)) {}
  ~LocalStream() override {
    output_->was_reset |= input_->size() != 0;
    output_->close_writer();
    input_->close_reader();
  }

  long read(Buffer to, Peek peek) override { return input_->read(to, peek); }
  long write(ByteView bytes) override { return output_->write(bytes); }
  bool raises_sigpipe() const override { return true; }
  size_t unread() const override { return input_->size(); }
  void shut_input() override { input_->close_reader(); }
  void shut_output() override { output_->close_writer(); }
  void reset() override { output_->was_reset = true; }
  int take_error() override { return std::exchange(input_->was_reset, false) ? ECONNRESET : 0; }
  uint32_t events() const override {
    uint32_t ready = (input_->size() != 0 ? kReadable : 0) | (input_->was_reset ? POLLERR : 0);
    if (!output_->is_full() || output_->is_broken()) ready |= kWritable;
    if (input_->is_broken()) ready |= kReadable | POLLRDHUP | (output_->is_broken() ? POLLHUP : 0);
    return ready;
  }

 protected:
  std::shared_ptr<Pipe> input_, output_;
};

// Here a writer learns that its peer has closed only by a write, and never that it has shut its input.
class LocalTcpStream final : public LocalStream {
 public:
  using LocalStream::LocalStream;

  long read(Buffer to, Peek peek) override {
    const long result = LocalStream::read(to, peek);
    has_output_ended_ |= result == -ECONNRESET;
    return result == -EAGAIN && is_input_shut_ ? 0 : result;
  }
  long write(ByteView bytes) override {
    const long result = LocalStream::write(bytes);
    if (result != -EPIPE) return result;
    if (const int error = take_error()) return -error;
    if (has_output_ended_) return -EPIPE;
    if (bytes.empty()) return 0;
    has_output_ended_ = was_turned_away_ = true;
    input_->close_writer();  // again, which wakes those who wait
    return std::ssize(bytes);
  }
  int take_error() override {
    has_output_ended_ |= input_->was_reset;
    return std::exchange(was_turned_away_, false) ? EPIPE : LocalStream::take_error();
  }
  void shut_input() override { is_input_shut_ = true; }
  void shut_output() override {
    has_output_ended_ = true;
    LocalStream::shut_output();
  }
  uint32_t events() const override {
    const uint32_t hidden = has_output_ended_ || input_->was_reset ? 0 : POLLHUP;
    return (LocalStream::events() & ~hidden) | (was_turned_away_ ? POLLERR : 0) |
           (is_input_shut_ ? kReadable | POLLRDHUP | (has_output_ended_ ? POLLHUP : 0) : 0);
  }

 private:
  bool is_input_shut_ = false;
  bool has_output_ended_ = false;
  bool was_turned_away_ = false;  // its last write was, and it has yet to hear of that
};

}  // namespace

std::pair<std::shared_ptr<Stream>, std::shared_ptr<Stream>> make_local_streams(const File& one,
                                                                               const File& other,
                                                                               bool is_tcp) {
  const auto to_one = make<Pipe>(one, other, Pipe::kSocketCapacity);
  const auto to_other = make<Pipe>(other, one, Pipe::kSocketCapacity);
  if (is_tcp) return {make<LocalTcpStream>(to_one, to_other), make<LocalTcpStream>(to_other, to_one)};
  return {make<LocalStream>(to_one, to_other), make<LocalStream>(to_other, to_one)};
}

}  // namespace ccr::posix
