#include "posix/descriptors/file.h"

#include "posix/threads/scheduler.h"

namespace ccr::posix {

long File::wait(uint32_t for_events, Moment deadline) {
  Waiter waiter;
  waiter.watch(*this, for_events);
  return block(deadline, brings_clients() ? Awaited::kClients : Awaited::kOther);
}

void Waiter::watch(File& file, uint32_t events) {
  file_ = file.shared_from_this();
  wanted = events | kAlwaysWanted;
  file.observers.push_back(*this);
}

void Waiter::on_change() { wake(thread_); }

}  // namespace ccr::posix
