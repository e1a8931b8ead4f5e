#include "protocol/messages.h"

#include "base/json.h"
#include "base/peer_errors.h"

#include "codec/delta.h"

namespace ccr::protocol {
namespace {

template <typename T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;
template <typename T>
concept HasFields = requires(T value) { value.fields(); };

void put(Writer& writer, Scalar auto value) { writer.varint(static_cast<uint64_t>(value)); }
void put(Writer& writer, const std::string& text) { writer.sized(as_bytes(text)); }
void put(Writer& writer, const Blob& blob) { writer.varint(blob.size()); }  // always the last field
void put(Writer& writer, const Record& record) { put(writer, nlohmann::json(record).dump()); }
void put(Writer& writer, const Entry& entry) { write_header(writer, entry); }  // always the last field
void put(Writer& writer, const std::vector<History::Run>& runs) {
  writer.varint(runs.size());
  for (const History::Run& run : runs) writer.fixed(run);
}
template <HasFields T>
void put(Writer& writer, const T& message) {
  std::apply([&](const auto&... field) { (put(writer, field), ...); }, const_cast<T&>(message).fields());
}

template <Scalar T>
void get(Reader& reader, T& value) {
  value = static_cast<T>(reader.varint());
}
void get(Reader& reader, std::string& text) { text = as_text(reader.sized()); }
void get(Reader& reader, Blob& blob) { blob = reader.keep(reader.sized()); }
void get(Reader& reader, Record& record) {
  try {
    nlohmann::json::parse(as_text(reader.sized())).get_to(record);
  } catch (const nlohmann::json::exception&) {
    reader.reject();
  }
}
void get(Reader& reader, Entry& entry) {
  if (Result<Entry> read = read_entry(reader)) {
    entry = std::move(*read);
  } else {
    reader.reject();
  }
}
void get(Reader& reader, std::vector<History::Run>& runs) {
  for (uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    runs.push_back(reader.fixed<History::Run>());
  }
  if (runs.empty()) reader.reject();
}
template <HasFields T>
void get(Reader& reader, T& message) {
  std::apply([&](auto&... field) { (get(reader, field), ...); }, message.fields());
}

auto additions_of(auto& message) {
  if constexpr (requires { message.additions(); }) {
    return message.additions();
  } else {
    return std::tuple();
  }
}

// For a message that 0.5.0 sent without them.
void infer_additions(auto& /*message*/) {}
void infer_additions(Refusal& refusal) {
  if (error_from_peer(refusal.reason).kind == Error::Kind::kFailedCheck)
    refusal.damage = Refusal::Damage::kFailedCheck;
  if (refusal.reason.starts_with(kCopyIsLost)) refusal.damage = Refusal::Damage::kLost;
}

template <size_t Kind = 0>
void get_kind(Reader& reader, size_t kind, Message& message) {
  if constexpr (Kind == std::variant_size_v<Message>) {
    reader.reject();
  } else if (kind == Kind) {
    auto& body = message.emplace<Kind>();
    get(reader, body);
    if (reader.finished()) return infer_additions(body);
    std::apply([&](auto&... field) { (get(reader, field), ...); }, additions_of(body));
  } else {
    get_kind<Kind + 1>(reader, kind, message);
  }
}

Result<Message> read_message(Reader reader) {
  const auto kind = reader.fixed<uint8_t>();
  Message message;
  get_kind(reader, kind, message);
  if (!reader.finished()) return fail("a message of kind {} is damaged", kind);
  return message;
}

}  // namespace

std::string describe(Refusal::Damage damage, const std::string& reason) {
  return damage == Refusal::Damage::kLost ? std::string(kCopyIsLost) + reason : reason;
}

ByteView encode_head(const Message& message, Bytes& out, bool with_additions) {
  Writer writer(out);
  writer.fixed(static_cast<uint8_t>(message.index()));
  std::visit([&](const auto& body) { put(writer, body); }, message);
  const auto put_all = [&](const auto&... field) { (put(writer, field), ...); };
  if (with_additions)
    std::visit([&](auto& body) { std::apply(put_all, additions_of(body)); }, const_cast<Message&>(message));
  return std::visit(Overloaded{
                        [](const Append& append) { return append.entry.body.view(); },
                        [](const Input& input) { return input.events.view(); },
                        [](const Output& output) { return output.events.view(); },
                        [](const auto&) { return ByteView(); },
                    },
                    message);
}

void encode(const Message& message, Bytes& out) { append(out, encode_head(message, out)); }

Result<Message> decode(ByteView frame) { return read_message(Reader(frame)); }
Result<Message> decode_shared(const Blob& frame) { return read_message(Reader::sharing(frame)); }

}  // namespace ccr::protocol
