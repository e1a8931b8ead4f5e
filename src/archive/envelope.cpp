#include "archive/envelope.h"

#include "base/hash.h"
#include "base/wire.h"

namespace ccr::archive {
namespace {

using backup::Cipher;
using backup::CipherHeader;

constexpr std::string_view kMagic = "ccrarchv";
constexpr uint32_t kVersion = 1;
constexpr size_t kMaxOverhead = 128;

enum class Protection : uint32_t { kChecksum, kCipher };

Digest checksum_of(const std::string& name, ByteView payload) {
  return checksum(payload, checksum(as_bytes(name)));
}

}  // namespace

Digested wrap(const std::string& name, ByteView payload, const std::optional<Key>& key) {
  Bytes object;
  object.reserve(payload.size() + kMaxOverhead);
  Writer writer(object);
  writer.raw(as_bytes(kMagic));
  writer.fixed(kVersion);
  writer.fixed(key ? Protection::kCipher : Protection::kChecksum);
  if (!key) {
    const Digest digest = checksum_of(name, payload);
    writer.raw(payload);
    writer.fixed(digest);
    return {Blob(std::move(object)), digest};
  }
  const Cipher cipher = Cipher::draw(*key);
  writer.fixed(cipher.header());
  writer.raw(payload);
  const Cipher::Tag tag = cipher.encrypt(0, as_bytes(name), std::span(object).last(payload.size()));
  writer.fixed(tag);
  return {Blob(std::move(object)), Reader(tag).fixed<Digest>()};
}

Result<Digested> unwrap(const std::string& name, Bytes object, const std::optional<Key>& key) {
  Reader reader(object);
  if (as_text(reader.raw(kMagic.size())) != kMagic) return fail("it is damaged, or not of a ccr archive");
  const auto version = reader.fixed<uint32_t>();
  const auto protection = reader.fixed<Protection>();
  const auto damaged = [] { return fail("it is damaged or cut short, or was stored under another name"); };
  if (!reader.ok()) return damaged();
  if (version != kVersion)
    return fail("it is of version {}, and this ccr reads version {}", version, kVersion);
  if (protection > Protection::kCipher) return damaged();
  CCR_TRY(backup::check_encryption(protection == Protection::kCipher, key));

  const CipherHeader header = key ? reader.fixed<CipherHeader>() : CipherHeader();
  const size_t trailer_size = key ? sizeof(Cipher::Tag) : sizeof(Digest);
  if (reader.remaining() < trailer_size) return damaged();
  const std::span<uint8_t> payload =
      std::span(object).last(reader.remaining()).first(reader.remaining() - trailer_size);
  reader.raw(payload.size());
  const auto digest = Reader(reader).fixed<Digest>();
  if (key) {
    const Cipher cipher = CCR_TRY(Cipher::open(*key, header));
    if (!cipher.decrypt(0, as_bytes(name), payload, reader.fixed<Cipher::Tag>())) return damaged();
  } else if (checksum_of(name, payload) != digest) {
    return damaged();
  }
  return Digested{Blob(std::move(object)).slice(payload), digest};
}

}  // namespace ccr::archive
