// How far stronger coders shrink the matcher's deltas, and at what cost.
// See journal/codec.md.
#include <zstd.h>

#include <cmath>
#include <numeric>

#include "bench/codecs/clients.h"
#include "bench/codecs/recorder.h"
#include "codec/stream.h"

namespace ccr::codecs {
namespace {

constexpr size_t kStreams = 5;
constexpr Duration kWarmUp = 1s;
constexpr Duration kMeasured = 1s;

// Gives the size, in bytes, of each piece of one stream in turn.
using Coder = std::function<double(ByteView)>;

Coder shipped(size_t stream) {
  return [stream](ByteView bytes) {
    Bytes out;
    codec::write_stream(bytes, stream < 2 ? codec::Search::kFrequencies : codec::Search::kRepeats, out);
    return static_cast<double>(out.size());
  };
}

Coder zstd(int level, ZSTD_EndDirective end) {
  const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  return [context, end](ByteView bytes) {
    Bytes room(ZSTD_compressBound(bytes.size()));
    ZSTD_inBuffer in{bytes.data(), bytes.size(), 0};
    ZSTD_outBuffer out{room.data(), room.size(), 0};
    CCR_CHECK(ZSTD_compressStream2(context.get(), &out, &in, end) == 0);
    return static_cast<double>(out.pos);
  };
}

// Predicts each bit from the 0 to 8 bytes before it, and mixes those predictions with learned weights. The
// size is what an arithmetic coder would need.
class ContextMixer {
 public:
  double operator()(ByteView bytes) {
    double bits = 0;
    for (const uint8_t byte : bytes) {
      for (int place = 7; place >= 0; --place) bits += code((256U | byte) >> (place + 1), byte >> place & 1);
      history_ = history_ << 8 | byte;
    }
    return bits / 8;
  }

 private:
  static constexpr std::array kOrders{0, 1, 2, 3, 4, 6, 8};
  static constexpr int kTableBits = 26;
  struct Counts {
    uint8_t zeros = 0, ones = 0;
  };

  Counts& counts_of(int order, unsigned partial) {
    const uint64_t context = order == 0 ? 0 : history_ << (64 - 8 * order) >> (64 - 8 * order);
    const uint64_t hash = (context * 0x9e3779b97f4a7c15 + partial * 16 + order) * 0xd6e8feb86659fd93;
    return table_[hash >> (64 - kTableBits)];
  }

  double code(unsigned partial, int bit) {
    std::array<double, kOrders.size()> odds{};
    size_t seen = 0;
    for (size_t at = 0; at < odds.size(); ++at) {
      Counts& counts = counts_of(kOrders[at], partial);
      odds[at] = std::log((counts.ones + 0.2) / (counts.zeros + 0.2));
      if (counts.zeros + counts.ones > 0) seen = at;
      if (++(bit != 0 ? counts.ones : counts.zeros) < UINT8_MAX) continue;
      counts.zeros /= 2;
      counts.ones /= 2;
    }
    auto& weights = weights_[seen];
    const double one =
        1 / (1 + std::exp(-std::inner_product(odds.begin(), odds.end(), weights.begin(), 0.0)));
    for (size_t at = 0; at < odds.size(); ++at) weights[at] += 0.003 * (bit - one) * odds[at];
    return -std::log2(std::max(bit != 0 ? one : 1 - one, 1e-6));
  }

  std::vector<Counts> table_ = std::vector<Counts>(size_t{1} << kTableBits);
  std::array<std::array<double, kOrders.size()>, kOrders.size()> weights_{};  // by the longest context seen
  uint64_t history_ = 0;
};

struct Trial {
  const char* name;
  std::function<Coder(size_t stream)> make;
  std::array<Coder, kStreams> coders;
  std::array<double, kStreams> bytes{};
  Duration time{};
};

std::vector<Trial> make_trials() {
  std::vector<Trial> trials{
      {"stored", [](size_t) { return [](ByteView bytes) { return static_cast<double>(bytes.size()); }; }},
      {"what ships", shipped},
      {"zstd 19", [](size_t) { return zstd(19, ZSTD_e_end); }},
      {"zstd 1, across epochs", [](size_t) { return zstd(1, ZSTD_e_flush); }},
      {"mixing, across epochs", [](size_t) { return ContextMixer(); }}};
  for (Trial& trial : trials) {
    for (size_t stream = 0; stream < kStreams; ++stream) trial.coders[stream] = trial.make(stream);
  }
  return trials;
}

// The four streams, and the pages that are sent whole.
Result<std::array<Bytes, kStreams>> split(ByteView raw) {
  std::array<Bytes, kStreams> streams;
  Bytes encoded, scratch;
  CCR_TRY(codec::Encoder().encode(raw, UINT32_MAX, codec::Effort::kThorough, encoded));
  Reader reader(ByteView(encoded).subspan(1));
  for (Bytes& stream : std::span(streams).first(kStreams - 1)) {
    append(stream, CCR_TRY(codec::read_stream(reader, codec::kMaxRawDeltaSize, scratch)));
  }
  codec::Decoder decoder;
  const auto changes = CCR_TRY(decoder.decode(encoded, UINT32_MAX));
  for (const codec::Change& change : changes) {
    if (change.kind == codec::Change::Kind::kWhole) append(streams.back(), change.payload);
  }
  return streams;
}

void try_streams(const std::array<Bytes, kStreams>& streams, bool counts, Trial& trial) {
  for (size_t stream = 0; stream < kStreams; ++stream) {
    if (streams[stream].empty()) continue;
    const Time began = Clock::now();
    const double size = trial.coders[stream](streams[stream]);
    if (!counts) continue;
    trial.time += Clock::now() - began;
    trial.bytes[stream] += size;
  }
}

// A guest adds page checks by the real clock, so its epochs are all recorded before the slow coders start.
Result<std::vector<std::pair<Duration, Bytes>>> record(Duration epoch) {
  const std::unique_ptr<Client> client = make_client(
      {.kind = "matcher", .epoch = epoch, .resident_bytes = kGiB, .requests_a_second = 25'000, .seed = 71});
  const Path programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const auto recorder = CCR_TRY(Recorder::start(client->guest_command(programs), 3 * kGiB));
  std::vector<std::pair<Duration, Bytes>> deltas;
  ByteView output;
  for (Duration now = -kWarmUp; now < kMeasured; now += epoch) {
    const Bytes input = CCR_TRY(client->next_input(output));
    const Epoch& recorded = *CCR_TRY(recorder->run_epoch(input));
    output = recorded.output;
    for (const Bytes& raw : recorded.raw_deltas) deltas.emplace_back(now, raw);
  }
  return deltas;
}

Result<> measure(Duration epoch) {
  const auto deltas = CCR_TRY(record(epoch));
  std::vector<Trial> trials = make_trials();
  for (const auto& [time, raw] : deltas) {
    const auto streams = CCR_TRY(split(raw));
    for (Trial& trial : trials) try_streams(streams, time >= 0s, trial);
  }
  fmt::print("{} ms epochs: MB/s of places, steps, masks, values, whole pages and all; cores\n", epoch / 1ms);
  for (const Trial& trial : trials) {
    fmt::print("  {:<24}", trial.name);
    const double divisor = 1e6 * to_seconds(kMeasured);
    for (const double bytes : trial.bytes) fmt::print("{:6.2f}", bytes / divisor);
    fmt::print("{:6.2f}{:7.2f}\n", std::reduce(trial.bytes.begin(), trial.bytes.end()) / divisor,
               to_seconds(trial.time) / to_seconds(kMeasured));
  }
  return {};
}

}  // namespace
}  // namespace ccr::codecs

int main() {
  using namespace ccr;
  const Result<> outcome = codecs::measure(25ms).and_then([] { return codecs::measure(1ms); });
  if (!outcome) fmt::print(stderr, "error: {}\n", outcome.error().message);
  return outcome ? 0 : 1;
}
