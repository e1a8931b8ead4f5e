// An archive's objects and names, and backups. The decoders get the input behind the checksums that would
// stop it.
#include "archive/objects.h"
#include "backup/encryption.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace ccr;
  using namespace ccr::archive;
  const ByteView input(data, size);
  std::ignore = decode_log_object(input);
  std::ignore = decode_piece(input).and_then([](const Blob& plain) { return read_entries(plain, {}); });
  std::ignore = decode_manifest(input);
  const std::string text(as_text(input).substr(0, 100));
  std::ignore = parse_log_name(text);
  std::ignore = parse_manifest_name(text);
  std::ignore = parse_timestamp(text);
  format_timestamp(Reader(input).fixed<UnixMicros>());

  const auto entry = protocol::Entry::after({}, 1, true, {}, input);
  const Result<LogObject> object = decode_log_object(encode({.after = entry.position}, {&entry, 1}));
  CCR_CHECK(object && object->entries.size() == 1);
  std::ignore = object->header.moment_at(object->entries[0]);
  std::ignore = protocol::Streams::decode(object->entries[0]);

  for (const std::optional<Key>& key : {std::optional<Key>(), std::optional(Key{Bytes(16)})}) {
    const Digested empty = wrap("name", {}, key);
    Bytes forged(empty.bytes.view().begin(), empty.bytes.view().end() - sizeof(Digest));
    append(forged, input);
    std::ignore = unwrap("name", std::move(forged), key);

    Reader file(input);
    backup::Decryptor plain(key, [&](std::span<uint8_t> to) -> Result<size_t> {
      return std::ranges::copy(file.raw(std::min(to.size(), file.remaining())), to.begin()).out - to.begin();
    });
    std::ignore = backup::FileReader(std::bind_front(&backup::Decryptor::read, &plain)).read_head();
  }
  return 0;
}
