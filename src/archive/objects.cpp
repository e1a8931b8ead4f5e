#include "archive/objects.h"

#include <cinttypes>

#include "archive/object_store.h"
#include "backup/file.h"
#include "base/json.h"
#include "codec/compress.h"
#include "net/frame.h"
#include "protocol/record/current_spec.h"

namespace ccr::archive {

using protocol::Entry;

CCR_JSON_FIELDS(Moment, object, run, era, index, epoch, time)
CCR_JSON_FIELDS(Setback, object, index, from, to)
CCR_JSON_FIELDS(Settings, conversion, cpu_features, fixed_epoch_ns, hang_limit_ns, client_buffer_bytes,
                destinations, all)
CCR_JSON_FIELDS(LogHeader, number, previous, owner, former_owners, claims, is_handed_over, workload,
                generation, run, run_start, cause, repeats, era, conversion, before, after, log_bytes, moment,
                pieces, nonce, whole_until, setbacks, age_us, settings, settings_version, halted_at,
                halted_progress, is_forced, is_gap_silent, halted_for, is_disputed, diverged_at, may_mend,
                publishes)
CCR_JSON_FIELDS(Manifest, era, first_object, usable_from, parts, bytes, log_bytes, taken_at, age_us, peers,
                stands_at)

namespace {

constexpr Number kObjectsPerFolder = 1000;
constexpr size_t kMostSetbacks = 32;
constexpr int kIdleTimePerMarkInterval = 4;

template <typename T>
Result<T> parse(ByteView text) {
  const Json json = CCR_TRY(net::decode_json(text));
  return reading_json("its fields", [&]() -> Result<T> { return json.get<T>(); });
}

void compress_entries(std::span<const Entry> entries, Bytes& out) {
  size_t size = 0;
  for (const Entry& entry : entries) size += protocol::kEntryHeaderSize + entry.size();
  Bytes plain;
  plain.reserve(size);
  for (const Entry& entry : entries) write_entry(entry, plain);
  codec::compress(plain, out);
}

}  // namespace

void Settings::apply_to(protocol::Spec& spec) const {
  if (spec.conversion != conversion) return;
  if (all) {
    const protocol::Spec base = std::exchange(spec, with_image_of(spec, *all));
    std::tie(spec.id, spec.name) = std::tie(base.id, base.name);
  }
  spec.cpu_features = cpu_features;
  spec.fixed_epoch_ns = fixed_epoch_ns;
  spec.hang_limit_ns = hang_limit_ns;
  spec.client_buffer_bytes = client_buffer_bytes;
  spec.destinations = destinations;
}

void LogHeader::take_settings(const protocol::Record& record) {
  const protocol::Spec& spec = record.spec;
  publishes |= !spec.publications.empty();
  Settings now{spec.conversion,    spec.cpu_features,        spec.fixed_epoch_ns,
               spec.hang_limit_ns, spec.client_buffer_bytes, spec.destinations};
  now.all.emplace(spec).argv.clear();
  if (settings == now || spec.conversion != conversion || record.version <= settings_version) return;
  settings = now;
  settings_version = record.version;
}

void LogHeader::reach(const Moment& next) {
  if (next.time < moment.time - Setback::kLeast) {
    setbacks.push_back({next.object, next.index, moment.time, next.time});
    whole_until = 0;
  }
  if (setbacks.size() > kMostSetbacks) {
    setbacks[1].from = std::max(setbacks[0].from, setbacks[1].from);
    setbacks[1].to = std::min(setbacks[0].to, setbacks[1].to);
    setbacks.erase(setbacks.begin());
  }
  moment = next;
}

Duration LogHeader::mark_interval() const {
  const auto idle = std::chrono::microseconds(end_time()) - std::chrono::microseconds(moment.time);
  return std::clamp<std::chrono::microseconds>(idle / kIdleTimePerMarkInterval, 1s, 30s);
}

bool LogHeader::is_repeat(const Entry& entry) const {
  return entry.position.term <= repeats.term && entry.position.index <= repeats.index;
}

// Those that turn one era's image into the next one's have no time.
std::optional<Moment> LogHeader::moment_at(const Entry& entry) const {
  const UnixMicros time = entry.annotation().unix_time / 1us;
  if (entry.position.ends_epoch == 0 || time == 0 || is_repeat(entry)) return std::nullopt;
  return Moment{number, run, era, entry.position.index, entry.position.epoch, time};
}

LogHeader LogObject::next_header() const {
  LogHeader next = header;
  ++next.number;
  next.previous = digest;
  next.before = next.after;
  next.pieces.clear();
  next.nonce = 0;
  next.is_forced = false;
  return next;
}

void write_entry(const Entry& entry, Bytes& out) {
  Writer writer(out);
  protocol::write_header(writer, entry);
  writer.raw(entry.body.view());
}

Result<std::vector<Entry>> read_entries(const Blob& bytes, const protocol::Position& before) {
  std::vector<Entry> entries;
  for (Reader reader = Reader::sharing(bytes); reader.remaining() > 0;) {
    const protocol::Position last = entries.empty() ? before : entries.back().position;
    entries.push_back(CCR_TRY(protocol::read_entry(reader)));
    if (!entries.back().follows(last)) return fail("it lacks entry {}", last.index + 1);
  }
  return entries;
}

Bytes encode_piece(std::span<const Entry> entries) {
  Bytes payload;
  compress_entries(entries, payload);
  return payload;
}

Result<Blob> decode_piece(ByteView payload) {
  Bytes scratch;
  const ByteView plain = CCR_TRY(codec::decompress(payload, kMaxObjectSize, scratch));
  return scratch.empty() ? Blob::copy_of(plain) : Blob(std::move(scratch)).slice(plain);
}

Bytes encode(const LogHeader& header, std::span<const Entry> entries) {
  Bytes payload;
  Writer(payload).sized(as_bytes(json_text(header)));
  compress_entries(entries, payload);
  return payload;
}

Result<LogHeader> decode_log_header(ByteView payload) {
  LogHeader header = CCR_TRY(parse<LogHeader>(Reader(payload).sized()));
  if (header.moment.object > header.number || header.cause > RunCause::kTakeOver)
    return fail("its header is malformed");
  return header;
}

Result<LogObject> decode_log_object(ByteView payload) {
  Reader reader(payload);
  LogObject object;
  object.header = CCR_TRY(decode_log_header(payload));
  reader.sized();
  const Blob plain = CCR_TRY(decode_piece(reader.rest()));
  const LogHeader& header = object.header;
  object.entries = CCR_TRY(read_entries(plain, header.before));
  const protocol::Position& last = object.entries.empty() ? header.before : object.entries.back().position;
  const bool fits = header.pieces.empty() ? header.after == last : object.entries.empty();
  if (!fits) return fail("its header does not fit its entries");
  return object;
}

Bytes encode(const Manifest& manifest) {
  const std::string text = json_text(manifest);
  return {text.begin(), text.end()};
}

Result<Manifest> decode_manifest(ByteView payload) { return parse<Manifest>(payload); }

std::string log_name(Number number) {
  return fmt::format("{}/{:09}/{:03}", kLogFolder, number / kObjectsPerFolder, number % kObjectsPerFolder);
}

std::optional<Number> parse_log_name(const std::string& name) {
  Number folder = 0;
  Number rest = 0;
  std::sscanf(name.c_str(), "log/%9" SCNu64 "/%3" SCNu64, &folder, &rest);
  const Number number = folder * kObjectsPerFolder + rest;
  return log_name(number) == name ? std::optional(number) : std::nullopt;
}

std::string copy_name(Number claim) { return kClaimsFolder + "/" + log_name(claim); }

std::string stretch_name(Number run) { return fmt::format("{}/{:012}", kStretchesFolder, run); }

std::string piece_name(Number number, uint64_t nonce, size_t piece) {
  return fmt::format("{}/{:09}/{:03}-{:016x}-{:02}", kPiecesFolder, number / kObjectsPerFolder,
                     number % kObjectsPerFolder, nonce, piece);
}

std::string manifest_name(const BaseId& base) {
  return fmt::format("{}/{:012}-{:017}-{:016x}", kBasesFolder, base.first_object, base.time, base.nonce);
}

std::optional<BaseId> parse_manifest_name(const std::string& name) {
  BaseId base;
  std::sscanf(name.c_str(), "bases/%12" SCNu64 "-%17" SCNd64 "-%16" SCNx64, &base.first_object, &base.time,
              &base.nonce);
  return manifest_name(base) == name ? std::optional(base) : std::nullopt;
}

std::string part_name(const BaseId& base, size_t part) {
  return fmt::format("{}/{:017}-{:016x}/{:06}", kPartsFolder, base.time, base.nonce, part);
}

}  // namespace ccr::archive
