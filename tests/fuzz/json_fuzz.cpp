// What hosts, commands and etcd exchange as JSON. A fuzzer would seldom find the keys, so the input is also a
// script that puts values into sound documents.
#include "archive/feed.h"
#include "base/json.h"
#include "base/wire.h"
#include "control/extension.h"
#include "control/messages.h"
#include "control/upgrade.h"
#include "net/frame.h"

namespace ccr {
namespace {

Json parsed(ByteView text) { return net::decode_json(text).value_or(Json()); }

Json any_value(Reader& script) {
  const auto kind = script.fixed<uint8_t>() % 4;
  if (kind == 0) return script.varint();
  if (kind == 1) return script.fixed<int64_t>();
  if (kind == 2) return as_text(script.sized());
  return parsed(script.sized());
}

Json changed(Json document, Reader script) {
  for (int changes = 0; changes < 16 && script.remaining() > 0; ++changes) {
    Json* place = &document;
    while (place->is_structured() && !place->empty()) {
      const auto step = script.fixed<uint8_t>();
      if (step == 0) break;
      place = &*std::next(place->begin(), static_cast<ptrdiff_t>(step % place->size()));
    }
    *place = any_value(script);
  }
  return document;
}

// What it reads, it must be able to pass on.
template <typename T>
void read_like(const T& sound, ByteView input) {
  for (const Json& document : {parsed(input), changed(sound, Reader(input))}) {
    const Result<T> read = reading_json("it", [&]() -> Result<T> { return document.get<T>(); });
    if (read) std::ignore = Json::parse(json_text(*read)).template get<T>();
  }
}

void fuzz(uint8_t kind, ByteView input) {
  protocol::Record record;
  record.replicas.emplace_back();
  record.notaries.emplace_back();
  record.archives.emplace_back();
  control::HostReport report;
  report.stopgaps.emplace_back();
  report.copies.emplace_back().primary.emplace();

  if (kind == 0) read_like(record, input);
  if (kind == 1) read_like(report, input);
  if (kind == 2) read_like(control::Admission(), input);
  if (kind == 3) read_like(control::Upgrade(), input);
  if (kind == 4) read_like(control::Extension(), input);
  if (kind == 5) read_like(directory::GatewayInfo(), input);
  if (kind == 6) read_like(directory::LoggedEvent(), input);
  if (kind == 7) read_like(archive::WitnessState(), input);
  if (kind == 8) read_like(archive::ArchiverState(), input);
}

}  // namespace
}  // namespace ccr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) ccr::fuzz(data[0] % 9, {data + 1, size - 1});
  return 0;
}
