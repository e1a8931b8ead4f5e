// poll and select.
#include <sys/select.h>

#include "posix/base/calls.h"
#include "posix/descriptors/events.h"
#include "posix/descriptors/table.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

long count_ready(std::span<pollfd> entries, uint32_t unasked) {
  long count = 0;
  for (pollfd& entry : entries) {
    const File* const file = file_of(entry.fd);
    const uint32_t found = entry.fd < 0      ? 0
                           : file == nullptr ? POLLNVAL
                                             : file->events_among(entry.events | unasked);
    if (entry.revents != static_cast<short>(found)) entry.revents = static_cast<short>(found);
    count += found != 0 ? 1 : 0;
  }
  return count;
}

long await_any(std::span<pollfd> entries, uint32_t unasked, Moment deadline) {
  note_look(Look::kPoll);
  update_timer_files();
  for (;;) {
    if (const long count = count_ready(entries, unasked)) return count;
    if (deadline == kAtOnce && !current_thread().interrupted) return note_empty_poll(), 0;
    Vector<Waiter> waiters(entries.size());
    Awaited awaited = Awaited::kOther;
    for (size_t index = 0; index < entries.size(); ++index) {
      File* const file = file_of(entries[index].fd);
      if (file == nullptr) continue;
      waiters[index].watch(*file, entries[index].events);
      if (file->brings_clients()) awaited = Awaited::kClients;
    }
    if (const long result = block(deadline, awaited)) return result == -ETIMEDOUT ? 0 : result;
  }
}

long poll_for_ms(pollfd* entries, unsigned count, int limit_ms) {
  if (count > kMaxDescriptors) return -EINVAL;
  return await_any({entries, count}, kAlwaysWanted, limit_ms < 0 ? kNever : after(1ms * limit_ms));
}

// Leaves in `limit` what remains of it.
template <typename Wait>
long within(timespec* limit, const SignalSet* blocked, Wait wait) {
  if (limit != nullptr && !is_valid(*limit)) return -EINVAL;
  block_signals_for_this_call(blocked);
  const Moment deadline = limit != nullptr ? after(length_of(*limit)) : kNever;
  const long result = wait(deadline);
  if (result != -EINTR) block_usual_signals();
  if (limit != nullptr && deadline != kAtOnce) *limit = as_timespec(until(deadline));
  return result;
}

long poll_exactly(pollfd* entries, unsigned count, timespec* limit, const SignalSet* blocked) {
  if (count > kMaxDescriptors) return -EINVAL;
  return within(limit, blocked,
                [=](Moment deadline) { return await_any({entries, count}, kAlwaysWanted, deadline); });
}

// Not an fd_set, since a program may bring a larger one.
struct Set {
  uint64_t* words;
  short own_event;  // which no other set has
  short events;

  uint64_t word(int fd) const { return words != nullptr ? words[fd / 64] : 0; }
  bool has(int fd) const { return (word(fd) >> fd % 64 & 1) != 0; }
};

long select_until(int count, std::span<const Set> sets, Moment deadline) {
  Vector<pollfd> entries;
  for (int first = 0; first < count; first += 64) {
    for (uint64_t any = sets[0].word(first) | sets[1].word(first) | sets[2].word(first); any != 0;
         any &= any - 1) {
      pollfd entry{.fd = first + std::countr_zero(any)};
      if (entry.fd >= count) break;
      if (file_of(entry.fd) == nullptr) return -EBADF;
      for (const Set& set : sets) entry.events |= set.has(entry.fd) ? set.events : 0;
      entries.push_back(entry);
    }
  }
  if (const long result = await_any(entries, 0, deadline); result < 0) return result;
  long ready = 0;
  for (const pollfd& entry : entries) {
    if (entry.revents == POLLNVAL) return -EBADF;
    for (const Set& set : sets) {
      if ((entry.events & set.own_event) == 0) continue;
      if ((entry.revents & set.events) == 0) set.words[entry.fd / 64] &= ~(uint64_t{1} << entry.fd % 64);
      ready += set.has(entry.fd) ? 1 : 0;
    }
  }
  return ready;
}

long select_exactly(int count, uint64_t* readable, uint64_t* writable, uint64_t* urgent, timespec* limit,
                    const SignalSet* const* blocked) {
  if (count < 0) return -EINVAL;
  const Set sets[] = {{readable, POLLIN, POLLIN | POLLHUP | POLLERR},
                      {writable, POLLOUT, POLLOUT | POLLERR},
                      {urgent, POLLPRI, POLLPRI}};
  // Some pass their limit on descriptors. Linux looks no further than its table.
  count = std::min<size_t>(count, std::bit_ceil(std::max<size_t>(descriptor_count(), 64)));
  return within(limit, blocked != nullptr ? *blocked : nullptr,
                [&](Moment deadline) { return select_until(count, sets, deadline); });
}

long select_for_us(int count, uint64_t* readable, uint64_t* writable, uint64_t* urgent, timeval* limit) {
  if (limit == nullptr) return select_exactly(count, readable, writable, urgent, nullptr, nullptr);
  timespec exact = as_timespec(
      timeval{limit->tv_sec + limit->tv_usec / std::micro::den, limit->tv_usec % std::micro::den});
  const long result = select_exactly(count, readable, writable, urgent, &exact, nullptr);
  if (result != -EINVAL && (limit->tv_sec != 0 || limit->tv_usec != 0)) *limit = as_timeval(length_of(exact));
  return result;
}

}  // namespace

void define_poll_calls() {
  define(SYS_poll, poll_for_ms);
  define(SYS_ppoll, poll_exactly);
  define(SYS_select, select_for_us);
  define(SYS_pselect6, select_exactly);
}

}  // namespace ccr::posix
