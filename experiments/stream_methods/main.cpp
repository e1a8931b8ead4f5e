// What each way of sending the matcher's entries costs a request, in bytes and in time, by the size of an
// epoch. LZ4 and zstd's fast levels lost to storing. See journal/bytes.md.
#include <lz4.h>
#include <zstd.h>

#include "bench/codecs/clients.h"
#include "bench/codecs/recorder.h"
#include "codec/stream.h"

namespace ccr::codecs {
namespace {

constexpr double kRequestsPerSecond = 25'000;
constexpr Duration kWarmUp = 500ms;
constexpr Duration kMeasured = 500ms;
constexpr size_t kPatchStreams = 4;

// Each writes to the start of `to`, and returns how much.
using Step = std::function<size_t(ByteView from, Bytes& to)>;

struct Trial {
  std::string name;
  Step pack;
  Step unpack;
  size_t bytes = 0;
  Duration packing{};
  Duration unpacking{};
};

Trial lz4(int acceleration) {
  const auto in = [](ByteView from) { return as_text(from).data(); };
  const auto out = [](Bytes& to) { return reinterpret_cast<char*>(to.data()); };
  const auto size = [](const auto& bytes) { return static_cast<int>(bytes.size()); };
  return {
      fmt::format("LZ4 {}", acceleration),
      [=](ByteView from, Bytes& to) {
        return LZ4_compress_fast(in(from), out(to), size(from), size(to), acceleration);
      },
      [=](ByteView from, Bytes& to) { return LZ4_decompress_safe(in(from), out(to), size(from), size(to)); }};
}

Trial zstd(int level) {
  const std::shared_ptr<ZSTD_CCtx> packer(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::shared_ptr<ZSTD_DCtx> unpacker(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return {fmt::format("zstd {}", level),
          [=](ByteView from, Bytes& to) {
            return ZSTD_compressCCtx(packer.get(), to.data(), to.size(), from.data(), from.size(), level);
          },
          [=](ByteView from, Bytes& to) {
            return ZSTD_decompressDCtx(unpacker.get(), to.data(), to.size(), from.data(), from.size());
          }};
}

Trial stored() {
  const Step copy = [](ByteView from, Bytes& to) {
    return std::copy_n(from.data(), from.size(), to.data()) - to.data();
  };
  return {"stored", copy, copy};
}

void send(ByteView stream, Trial& trial) {
  static Bytes packed(4 * kMiB), restored(4 * kMiB);
  if (stream.empty()) return;
  const Time began = Clock::now();
  const size_t size = trial.pack(stream, packed);
  const Time middle = Clock::now();
  const size_t restored_size = trial.unpack(ByteView(packed).first(size), restored);
  trial.unpacking += Clock::now() - middle;
  trial.packing += middle - began;
  trial.bytes += std::min(size, stream.size());
  CCR_CHECK(std::ranges::equal(ByteView(restored).first(restored_size), stream));
}

// The replies, and of each delta the streams of its patches and then its whole pages.
Result<std::vector<Bytes>> streams_of(const Epoch& epoch) {
  std::vector<Bytes> streams{epoch.output};
  for (const Bytes& raw : epoch.raw_deltas) {
    Bytes encoded, scratch;
    CCR_TRY(codec::Encoder().encode(raw, UINT32_MAX, codec::Effort::kNone, encoded));
    if (encoded.empty()) continue;
    Reader reader(ByteView(encoded).subspan(1));
    for (size_t count = 0; count < kPatchStreams; ++count) {
      append(streams.emplace_back(), CCR_TRY(codec::read_stream(reader, codec::kMaxRawDeltaSize, scratch)));
    }
    append(streams.emplace_back(), reader.rest());
  }
  return streams;
}

Result<> measure(Duration epoch) {
  const std::unique_ptr<Client> client = make_client({.kind = "matcher",
                                                      .epoch = epoch,
                                                      .resident_bytes = 128 * kMiB,
                                                      .requests_a_second = kRequestsPerSecond,
                                                      .seed = 907});
  const Path programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const auto recorder = CCR_TRY(Recorder::start(client->guest_command(programs), kGiB));
  std::vector<Bytes> streams;
  ByteView output;
  for (Duration now = -kWarmUp; now < kMeasured; now += epoch) {
    const Bytes input = CCR_TRY(client->next_input(output));
    const Epoch& recorded = *CCR_TRY(recorder->run_epoch(input));
    output = recorded.output;
    if (now >= 0s) std::ranges::move(CCR_TRY(streams_of(recorded)), std::back_inserter(streams));
  }
  fmt::print("{:g} requests an epoch. For each: bytes, ns to pack, ns to unpack\n",
             kRequestsPerSecond * to_seconds(epoch));
  const double requests = kRequestsPerSecond * to_seconds(kMeasured);
  for (Trial trial : {stored(), lz4(1), lz4(8), zstd(-7), zstd(-1), zstd(1)}) {
    for (const Bytes& stream : streams) send(stream, trial);
    fmt::print("  {:<8}{:7.0f}{:7.0f}{:7.0f}\n", trial.name, static_cast<double>(trial.bytes) / requests,
               1e9 * to_seconds(trial.packing) / requests, 1e9 * to_seconds(trial.unpacking) / requests);
  }
  return {};
}

}  // namespace
}  // namespace ccr::codecs

int main() {
  using namespace ccr;
  for (const Duration epoch : {120us, 1000us, 16'000us}) {
    if (const Result<> outcome = codecs::measure(epoch); !outcome) {
      fmt::print(stderr, "error: {}\n", outcome.error().message);
      return 1;
    }
  }
}
