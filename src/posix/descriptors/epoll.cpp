// epoll. A file tells those that watch it of each change, and a wait looks only at the files that did.
#include <sys/epoll.h>

#include "posix/base/calls.h"
#include "posix/descriptors/events.h"
#include "posix/descriptors/table.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

class Epoll final : public File {
 public:
  static constexpr Kind kKind = Kind::kEpoll;

  Epoll() : File(kKind) {}
  ~Epoll() override {
    for (Watch& watch : watches_) remove(watch);
  }

  uint32_t events() const override {
    for (const Watch& watch : changed_) {
      if (watch.events() != 0) return kReadable;
    }
    return 0;
  }

  long control(int operation, int fd, File& file, const epoll_event* wish) {
    Watch* watch = find(fd, file);
    if (operation == EPOLL_CTL_ADD) {
      if (watch != nullptr) return -EEXIST;
      if (const Epoll* inner = as<Epoll>(&file); inner != nullptr && inner->reaches(*this)) return -ELOOP;
      if (!has_room()) return refuse(ENOMEM, Reason::kMemory);
      watch = new Watch(*this, file, fd);
      watches_.push_back(*watch);
      file.observers.push_back(*watch);
    }
    if (watch == nullptr) return -ENOENT;
    if (operation == EPOLL_CTL_DEL) return remove(*watch), 0;
    watch->wanted = wish->events | kAlwaysWanted;
    watch->data = wish->data;
    watch->on_change();
    return 0;
  }

  // A level-triggered watch goes to the back, to be looked at again by the next wait.
  int collect(std::span<epoll_event> found) {
    size_t count = 0;
    const Watch* const last = changed_.last();
    for (Watch* watch = nullptr; watch != last && count < found.size();) {
      watch = changed_.pop_front();
      const uint32_t ready = watch->events();
      if (ready == 0) continue;
      found[count++] = {ready, watch->data};
      if ((watch->wanted & (EPOLLET | EPOLLONESHOT)) == 0) changed_.push_back(*watch);
      if ((watch->wanted & EPOLLONESHOT) != 0) watch->wanted = 0;
    }
    return static_cast<int>(count);
  }

 private:
  // As in Linux, it lasts as long as the file, and not as the descriptor.
  struct Watch final : Allocated, Observer {
    Watch(Epoll& its_epoll, File& its_file, int its_fd) : epoll(its_epoll), file(its_file), fd(its_fd) {
      owner = &epoll;
    }

    uint32_t events() const { return file.events_among(wanted); }
    void on_close() override { epoll.remove(*this); }
    void on_change() override {
      if (file.kind != Kind::kSignals && events() == 0) return;  // that kind's depend on who asks
      if (!epoll.changed_.contains(*this)) epoll.changed_.push_back(*this);
      epoll.changed(kReadable);
    }

    Epoll& epoll;
    File& file;
    int fd;
    epoll_data_t data{};
    Link<Watch> in_watches, in_changed;
  };

  Watch* find(int fd, const File& file) const {
    for (Observer& observer : file.observers) {
      if (observer.owner == this && static_cast<Watch&>(observer).fd == fd)
        return &static_cast<Watch&>(observer);
    }
    return nullptr;
  }

  bool reaches(const Epoll& other) const {
    for (const Watch& watch : watches_) {
      const Epoll* const inner = as<Epoll>(&watch.file);
      if (inner != nullptr && (inner == &other || inner->reaches(other))) return true;
    }
    return false;
  }

  void remove(Watch& watch) {
    if (changed_.contains(watch)) changed_.erase(watch);
    watches_.erase(watch);
    watch.file.observers.erase(watch);
    delete &watch;
  }

  List<Watch, &Watch::in_watches> watches_;
  List<Watch, &Watch::in_changed> changed_;
};

long create_epoll(int flags) {
  return (flags & ~EPOLL_CLOEXEC) != 0 ? -EINVAL : install(make<Epoll>(), flags);
}

long control_epoll(int epoll_fd, int operation, int fd, const epoll_event* wish) {
  Epoll* const epoll = as<Epoll>(file_of(epoll_fd));
  File* const file = file_of(fd);
  if (file == nullptr) return -EBADF;
  if (epoll == nullptr) return wrong_kind(epoll_fd, EINVAL);
  if (file->kind == File::Kind::kStored) return -EPERM;
  if (file == epoll || operation < EPOLL_CTL_ADD || operation > EPOLL_CTL_MOD) return -EINVAL;
  if (wish == nullptr && operation != EPOLL_CTL_DEL) return -EFAULT;
  return epoll->control(operation, fd, *file, wish);
}

long wait_for(int fd, epoll_event* events, int most, Duration limit, const SignalSet* blocked) {
  Epoll* const epoll = as<Epoll>(file_of(fd));
  if (epoll == nullptr) return wrong_kind(fd, EINVAL);
  if (most <= 0) return -EINVAL;
  const std::span<epoll_event> room(events, most);
  note_look(Look::kPoll);
  update_timer_files();
  if (const int count = epoll->collect(room)) return count;
  if (limit == 0ns) return note_empty_poll(), 0;

  block_signals_for_this_call(blocked);
  Waiter waiter;
  waiter.watch(*epoll, kReadable);
  for (const Moment deadline = limit < 0ns ? kNever : after(limit);;) {
    const long result = block(deadline, Awaited::kClients);
    if (result == -EINTR) return result;
    if (const int count = epoll->collect(room); count != 0 || result == -ETIMEDOUT)
      return block_usual_signals(), count;
  }
}

long wait_for_ms(int fd, epoll_event* events, int most, int limit_ms, const SignalSet* blocked) {
  return wait_for(fd, events, most, 1ms * limit_ms, blocked);
}

long wait_exactly(int fd, epoll_event* events, int most, const timespec* limit, const SignalSet* blocked) {
  if (limit != nullptr && !is_valid(*limit)) return -EINVAL;
  return wait_for(fd, events, most, limit != nullptr ? length_of(*limit) : -1ns, blocked);
}

}  // namespace

void define_epoll_calls() {
  define(SYS_epoll_create1, create_epoll);
  define(SYS_epoll_create, [](int size) { return size > 0 ? create_epoll(0) : -EINVAL; });
  define(SYS_epoll_ctl, control_epoll);
  define(SYS_epoll_pwait, wait_for_ms);
  define(SYS_epoll_pwait2, wait_exactly);
  define(SYS_epoll_wait, [](int fd, epoll_event* events, int most, int limit_ms) {
    return wait_for_ms(fd, events, most, limit_ms, nullptr);
  });
}

}  // namespace ccr::posix
