// What a descriptor refers to, and how threads and epolls hear that it has changed.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include "posix/base/byte_queue.h"
#include "posix/threads/thread.h"

namespace ccr::posix {

inline constexpr uint32_t kReadable = POLLIN | POLLRDNORM, kWritable = POLLOUT | POLLWRNORM;
inline constexpr uint32_t kAlwaysWanted = POLLERR | POLLHUP, kAnyEvent = UINT16_MAX;
// Of a connection that has failed. Only one who does not wait to read sees that before the input's end.
inline constexpr uint32_t kEndsAfterInput = 1 << 16;

struct Observer {
  virtual void on_change() = 0;  // in one of the events that it wants
  virtual void on_close() {}     // it must leave the file's list

  uint32_t wanted = 0;
  const void* owner = nullptr;
  Link<Observer> in_file;

 protected:
  ~Observer() = default;
};

// How far into the waiting bytes to look without taking them, or nothing to read.
using Peek = std::optional<size_t>;

class File : public std::enable_shared_from_this<File> {
 public:
  enum class Kind : uint8_t { kOther, kEpoll, kTimer, kSignals, kPipe, kSocket, kStored };

  explicit File(Kind its_kind = Kind::kOther) : kind(its_kind) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  virtual ~File() {
    for (Observer& observer : observers) observer.on_close();
  }

  // These two never block.
  virtual long read(Buffer /*to*/, Peek /*peek*/) { return -EINVAL; }
  virtual long write(ByteView /*bytes*/) { return -EINVAL; }
  virtual bool raises_sigpipe() const { return true; }
  virtual uint32_t events() const { return kReadable | kWritable; }
  virtual long unread() const { return -ENOTTY; }
  virtual void describe(struct stat& status) const { status.st_mode = S_IRUSR | S_IWUSR; }

  uint32_t events_among(uint32_t wanted) const {
    const uint32_t all = events();
    const bool shows_end = (all & kEndsAfterInput) != 0 && (wanted & kReadable) == 0;
    return (all | (shows_end ? kAlwaysWanted | POLLRDHUP : 0)) & wanted & kAnyEvent;
  }
  void changed(uint32_t in_events = kAnyEvent) const {
    for (Observer& observer : observers) {
      if ((observer.wanted & in_events) != 0) observer.on_change();
    }
  }
  long wait(uint32_t for_events, Moment deadline);  // as block() does; the caller must hold a reference

  bool brings_clients() const { return kind == Kind::kSocket || kind == Kind::kEpoll; }  // or it may
  bool is_blocking() const { return (flags & O_NONBLOCK) == 0; }
  bool may_read() const { return (flags & O_ACCMODE) != O_WRONLY && (flags & O_PATH) == 0; }
  bool may_write() const { return (flags & O_ACCMODE) != O_RDONLY; }

  const Kind kind;
  int flags = O_RDWR;
  Duration read_limit{}, write_limit{};  // on a wait, or 0
  List<Observer, &Observer::in_file> observers;
};

// Wakes the current thread when a file changes.
class Waiter final : Observer {
 public:
  Waiter() = default;
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter() {
    if (file_) file_->observers.erase(*this);
  }

  void watch(File& file, uint32_t events);

 private:
  void on_change() override;

  Thread& thread_ = current_thread();
  std::shared_ptr<File> file_;
};

inline Moment deadline_of(Duration limit) { return limit == 0ns ? kNever : after(limit); }

}  // namespace ccr::posix
