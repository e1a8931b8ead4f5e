// Sharing a link by windows alone, against the rates that ship, on the model link of the tests.
// See journal/link-sharing.md.
#include <fmt/format.h>

#include "tests/pacing/model_link.h"

namespace ccr::pacing {
namespace {

constexpr uint64_t kGbit = 125'000'000;
constexpr size_t kEach = 10;  // dense senders, and quiet ones

struct Scheme {
  const char* name;
  uint64_t fixed_window;  // 0: what ships
  bool knows_rate;
};

void measure(const Scheme& scheme, uint64_t rate, Duration round_trip) {
  ModelLink::Shape shape{static_cast<double>(rate), scheme.knows_rate ? rate : 0, round_trip};
  shape.senders.assign(kEach, {.offered_rate = 625e6});
  shape.senders.insert(shape.senders.end(), kEach, {.offered_rate = 4e6, .entry_bytes = 2 * kKiB});
  if (scheme.fixed_window != 0) shape.fixed_credit = Credit{kUnlimitedRate, scheme.fixed_window};
  ModelLink link(shape, 1);
  link.run(2s);
  const ModelLink::Figures figures = link.run(5s);
  fmt::print("{:<22} {:>2} Gbit/s, round trip {:.1f} ms: {:5.1f}% used, queue p99 {:.2f} ms\n", scheme.name,
             rate / kGbit, to_seconds(round_trip) * 1000, 100 * figures.total_rate / shape.rate,
             to_seconds(figures.queue_p99) * 1000);
}

}  // namespace
}  // namespace ccr::pacing

int main() {
  using namespace ccr;
  using namespace ccr::pacing;
  for (const Scheme& scheme :
       {Scheme{"window of 1 MiB", kMiB, false}, Scheme{"window of 256 KiB", 256 * kKiB, false},
        Scheme{"rates, link known", 0, true}, Scheme{"rates, link unknown", 0, false}}) {
    measure(scheme, 25 * kGbit, 200us);
    measure(scheme, 25 * kGbit, 1ms);
    measure(scheme, kGbit, 1ms);
  }
}
