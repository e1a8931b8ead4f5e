#include "notary/messages.h"

#include "notary/fields.h"

namespace ccr::notary {
namespace {

using protocol::NoteRequest;
using protocol::Signature;
using protocol::SignRequest;

constexpr uint64_t kMaxDevices = 16'384;

std::string read_text(Reader& reader) { return std::string(as_text(reader.sized())); }
uint64_t read_id(Reader& reader) { return reader.fixed<uint64_t>(); }

void write(Writer& /*writer*/, const Beat& /*beat*/) {}
void read(Reader& /*reader*/, Beat& /*beat*/) {}

void write(Writer& /*writer*/, const EtcdTest& /*test*/) {}
void read(Reader& /*reader*/, EtcdTest& /*test*/) {}

void write(Writer& writer, const SignRequest& request) {
  write_record(writer, request.record);
  writer.fixed(request.is_sealed);
}
void read(Reader& reader, SignRequest& request) {
  std::optional<protocol::Record> record = read_record(reader);
  if (!record) return reader.reject();
  request = {std::move(*record), read_flag(reader)};
}

void write(Writer& writer, const NoteRequest& note) {
  writer.fixed(note.workload);
  writer.varint(note.generation);
  write_mark(writer, note.mark);
}
void read(Reader& reader, NoteRequest& note) { note = {read_id(reader), reader.varint(), read_mark(reader)}; }

void write(Writer& writer, const protocol::PromiseRequest& request) {
  writer.fixed(request.workload);
  write_rank(writer, request.last);
  write_rank(writer, request.seen);
}
void read(Reader& reader, protocol::PromiseRequest& request) {
  request = {read_id(reader), read_rank(reader), read_rank(reader)};
}

void write(Writer& writer, const Deletion& deletion) { writer.fixed(deletion.workload); }
void read(Reader& reader, Deletion& deletion) { deletion = {read_id(reader)}; }

void write(Writer& writer, const Query& query) { writer.fixed(query.workload); }
void read(Reader& reader, Query& query) { query = {read_id(reader)}; }

void write_texts(Writer& writer, const std::vector<std::string>& texts) {
  writer.varint(texts.size());
  for (const std::string& text : texts) writer.sized(as_bytes(text));
}
std::vector<std::string> read_texts(Reader& reader) {
  std::vector<std::string> texts;
  const uint64_t count = reader.varint();
  if (count > kMaxDevices) reader.reject();
  while (texts.size() < count && reader.ok()) texts.push_back(read_text(reader));
  return texts;
}

void write(Writer& writer, const Presence& presence) {
  writer.sized(as_bytes(presence.self.host));
  writer.sized(as_bytes(presence.self.address));
  writer.fixed(presence.self.disk);
  writer.fixed(presence.self.boot);
  writer.fixed(presence.can_write);
  writer.fixed(presence.is_leaving);
  writer.fixed(presence.is_slow);
  if (!presence.housing) return;
  writer.sized(as_bytes(presence.housing->rack));
  writer.sized(as_bytes(presence.housing->device));
  write_texts(writer, presence.housing->lower_devices);
  write_texts(writer, presence.housing->behind_loops);
}
void read(Reader& reader, Presence& presence) {
  presence.self = {read_text(reader), read_text(reader), read_id(reader), read_id(reader)};
  presence.can_write = read_flag(reader);
  presence.is_leaving = read_flag(reader);
  presence.is_slow = read_flag(reader);
  if (reader.remaining() == 0) return;
  presence.housing = std::make_shared<const Housing>(
      Housing{read_text(reader), read_text(reader), read_texts(reader), read_texts(reader)});
}

void write(Writer& writer, const Signature& signature) {
  writer.fixed(signature.verdict);
  writer.fixed(signature.disk);
  writer.fixed(signature.boot);
  write_mark(writer, signature.note);
  writer.fixed(signature.is_sealed);
  write_record(writer, signature.held);
}
void read(Reader& reader, Signature& signature) {
  signature = {.verdict = reader.fixed<Signature::Verdict>(),
               .disk = read_id(reader),
               .boot = read_id(reader),
               .note = read_mark(reader),
               .is_sealed = read_flag(reader),
               .held = read_record(reader)};
  if (signature.verdict > Signature::Verdict::kDeleted) reader.reject();
}

void write(Writer& writer, const Held& held) {
  writer.fixed(held.workload);
  write_entry(writer, held.entry);
}
void read(Reader& reader, Held& held) { held = {read_id(reader), read_entry(reader)}; }

void write(Writer& writer, const Failure& failure) { writer.sized(as_bytes(failure.reason)); }
void read(Reader& reader, Failure& failure) { failure = {read_text(reader)}; }

// A message's kind is its place in the variant.
template <typename Message>
Bytes encode_message(const Message& message) {
  Bytes frame;
  Writer writer(frame);
  writer.varint(message.body.index());
  writer.varint(message.id);
  std::visit([&](const auto& body) { write(writer, body); }, message.body);
  return frame;
}

template <typename... Kinds>
void read_body(Reader& reader, uint64_t kind, std::variant<Kinds...>& body) {
  if (kind >= sizeof...(Kinds)) return reader.reject();
  uint64_t place = 0;
  ((place++ == kind ? read(reader, body.template emplace<Kinds>()) : void()), ...);
}

template <typename Message>
Result<Message> decode_message(ByteView frame) {
  Reader reader(frame);
  const uint64_t kind = reader.varint();
  Message message{.id = reader.varint()};
  read_body(reader, kind, message.body);
  if (!reader.finished()) return fail("a notary's message of kind {} is malformed", kind);
  return message;
}

}  // namespace

Bytes encode(const Request& request) { return encode_message(request); }
Bytes encode(const Reply& reply) { return encode_message(reply); }
Result<Request> decode_request(ByteView frame) { return decode_message<Request>(frame); }
Result<Reply> decode_reply(ByteView frame) { return decode_message<Reply>(frame); }

}  // namespace ccr::notary
