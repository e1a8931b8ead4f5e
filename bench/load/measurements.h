// What was measured at one server, or at several together, after the warm-up.
#pragma once

#include <array>
#include <vector>

#include "bench/load/histogram.h"
#include "bench/load/messages.h"

namespace ccr::load {

inline constexpr Duration kSliceLength = 100ms;

struct Slice {
  Histogram latency;      // of the requests that were due in it
  uint64_t answered = 0;  // the answers that came in it
};

struct Measurements {
  std::vector<Slice> slices;
  Histogram send_lag;  // from when a request was due until the client had written it
  std::array<uint64_t, kRequestKinds> offered{};
  uint64_t fills = 0;
  uint64_t swept_orders = 0;
  uint64_t reconnects = 0;

  Slice& slice_at(Duration offset) {
    const auto index = static_cast<size_t>(offset / kSliceLength);
    if (index >= slices.size()) slices.resize(index + 1);
    return slices[index];
  }

  void merge(const Measurements& other) {
    if (slices.size() < other.slices.size()) slices.resize(other.slices.size());
    for (size_t i = 0; i < other.slices.size(); ++i) {
      slices[i].latency.merge(other.slices[i].latency);
      slices[i].answered += other.slices[i].answered;
    }
    send_lag.merge(other.send_lag);
    for (size_t kind = 0; kind < kRequestKinds; ++kind) offered[kind] += other.offered[kind];
    fills += other.fills;
    swept_orders += other.swept_orders;
    reconnects += other.reconnects;
  }
};

}  // namespace ccr::load
