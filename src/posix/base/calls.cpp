#include "posix/base/calls.h"

#include <algorithm>

#include "channel/image_layout.h"
#include "posix/base/runtime.h"
#include "posix/base/setbacks.h"

namespace ccr::posix {
namespace {

void tell(channel::Refusal refusal) {
  Scratch& own = scratch();
  Scratch::Told* const end = own.told + std::min(own.told_count, std::size(own.told));
  Scratch::Told* told = std::ranges::find(own.told, end, refusal, &Scratch::Told::refusal);
  const Time now = refusal.drops_client() ? guest::monotonic_now() : Time();
  if (told == end) {
    told = &own.told[own.told_count++ % std::size(own.told)];
  } else if (now < told->when + 1s) {
    return;
  }
  *told = {refusal, now};
  channel::RefusalRing& ring = guest::shared().undo.refusals;
  ring.slots[ring.count.load() % channel::RefusalRing::kSize].store(refusal);
  ring.count.fetch_add(1);
}

}  // namespace

long refuse(int error, Reason reason, uint32_t detail) {
  tell({reason, static_cast<uint16_t>(scratch().call), detail});
  if (reason == Reason::kMemory || reason == Reason::kFilesFull || reason == Reason::kNoRoomForChild) {
    scratch().lacked_room = true;
    note_lack_of_room();
  } else if (reason == Reason::kNoDescriptor || reason == Reason::kSecondChild ||
             reason == Reason::kSharedWithChild) {
    note_setback();
  }
  return -error;
}

long refuse_memory(size_t size) {
  runtime::show_refusal(size);
  const long error = refuse(ENOMEM, Reason::kMemory);
  if (size >= channel::kMaxHeapSize) scratch().lacked_room = false;  // no resize would help
  return error;
}

void report(Reason reason, uint32_t detail) { tell({reason, 0, detail}); }

}  // namespace ccr::posix
