#include "posix/base/calls.h"

#include <algorithm>

#include "posix/base/runtime.h"
#include "posix/base/setbacks.h"

namespace ccr::posix {
namespace {

void tell(channel::Refusal refusal) {
  if (refusal.is_setback() && refusal.reason != Reason::kSetback)
    note_setback();  // that spoils no later save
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
  // The host reads those of a start only afterwards, and must find the ones that put it in doubt.
  const bool is_doubt = refusal.is_setback() || refusal.reason == Reason::kFileReplaced;
  if (runtime::is_starting() && !is_doubt && ring.count.load() >= channel::RefusalRing::kSize * 3 / 4) return;
  ring.slots[ring.count.load() % channel::RefusalRing::kSize].store(refusal);
  ring.count.fetch_add(1);
}

}  // namespace

long refuse(int error, Reason reason, uint32_t detail) {
  tell({reason, static_cast<uint16_t>(scratch().call), detail});
  return -error;
}

long refuse_memory(size_t size) {
  runtime::show_refusal(size);
  return refuse(ENOMEM, Reason::kMemory);
}

void report(Reason reason, uint32_t detail) { tell({reason, 0, detail}); }
void report(const channel::Refusal& refusal) { tell(refusal); }

}  // namespace ccr::posix
