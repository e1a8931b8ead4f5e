#include "net/records.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <algorithm>

#include "base/wire.h"
#include "net/cipher.h"

namespace ccr::net {
namespace {

struct KeyMaterial {
  std::array<uint8_t, 16> key;
  std::array<uint8_t, 12> iv;
  RecordSecret next_secret;
};

// HKDF-Expand with SHA-256 (RFC 5869).
void expand(RecordSecret& secret, KeyMaterial& material) {
  static EVP_KDF* const hkdf = EVP_KDF_fetch(link_library(), OSSL_KDF_NAME_HKDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(hkdf),
                                                                          EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string info = "ccr record key";
  const std::array params = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
      OSSL_PARAM_construct_end()};
  auto* const out = reinterpret_cast<uint8_t*>(&material);
  CCR_CHECK(context != nullptr && EVP_KDF_derive(context.get(), out, sizeof material, params.data()) == 1);
}

// The tag shows a damaged size only once that many bytes have come, which on a quiet link takes hours.
uint64_t header_for(uint32_t size) {
  const uint32_t check = size * 0x9e3779b1;
  return uint64_t{check} << 32 | size;
}

size_t claimed_record_size(ByteView records) { return Reader(records).fixed<uint32_t>() + kRecordOverhead; }

}  // namespace

RecordCipher::RecordCipher(const RecordSecret& secret, bool seals)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), seals_(seals), next_secret_(secret) {
  static const EVP_CIPHER* const gcm = EVP_CIPHER_fetch(link_library(), "AES-128-GCM", kLinkProperties);
  CCR_CHECK(context_ != nullptr);
  CCR_CHECK(EVP_CipherInit_ex2(context_.get(), gcm, nullptr, nullptr, seals_, nullptr) == 1);
  renew_key();
}

RecordCipher::~RecordCipher() {
  OPENSSL_cleanse(next_secret_.data(), next_secret_.size());
  OPENSSL_cleanse(iv_.data(), iv_.size());
}

// The secret of the key before is overwritten, so what that sealed stays closed to whoever reads this memory.
void RecordCipher::renew_key() {
  KeyMaterial material{};
  expand(next_secret_, material);
  CCR_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, material.key.data(), nullptr, seals_, nullptr) == 1);
  iv_ = material.iv;
  next_secret_ = material.next_secret;
  OPENSSL_cleanse(&material, sizeof material);
  records_ = bytes_ = 0;
}

void RecordCipher::begin(ByteView header) {
  if (records_ >= kRecordsPerKey || bytes_ >= kBytesPerKey) renew_key();
  auto nonce = iv_;
  for (size_t byte = 0; byte < sizeof records_; ++byte)
    nonce[nonce.size() - 1 - byte] ^= static_cast<uint8_t>(records_ >> (8 * byte));
  ++records_;
  int taken = 0;
  CCR_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), seals_, nullptr) == 1);
  CCR_CHECK(EVP_CipherUpdate(context_.get(), nullptr, &taken, header.data(), kRecordHeaderSize) == 1);
}

void RecordCipher::add(ByteView text, uint8_t* out) {
  if (text.empty()) return;
  bytes_ += text.size();
  const auto size = static_cast<int>(text.size());
  int written = 0;
  CCR_CHECK(EVP_CipherUpdate(context_.get(), out, &written, text.data(), size) == 1 && written == size);
}

bool RecordCipher::finish(std::span<uint8_t, kTagSize> tag) {
  std::array params = {OSSL_PARAM_construct_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag.data(), tag.size()),
                       OSSL_PARAM_construct_end()};
  int written = 0;  // GCM holds back no text
  return (seals_ || EVP_CIPHER_CTX_set_params(context_.get(), params.data()) == 1) &&
         EVP_CipherFinal_ex(context_.get(), tag.data(), &written) == 1 &&
         (!seals_ || EVP_CIPHER_CTX_get_params(context_.get(), params.data()) == 1);
}

void RecordSealer::seal(std::initializer_list<ByteView> parts, ByteQueue& to) {
  const uint32_t size = frame_size(parts);
  uint8_t* out = to.prepare(size + kRecordOverhead);
  const uint64_t header = header_for(size);
  std::memcpy(out, &header, kRecordHeaderSize);
  cipher_.begin({out, kRecordHeaderSize});
  out += kRecordHeaderSize;
  for (const ByteView part : parts) {
    cipher_.add(part, out);
    out += part.size();
  }
  CCR_CHECK(cipher_.finish(std::span<uint8_t, kTagSize>(out, kTagSize)));
  to.commit(size + kRecordOverhead);
}

Result<std::optional<size_t>> RecordOpener::whole_frame_size(ByteView records, size_t max_size) {
  if (records.size() < kRecordHeaderSize) return std::nullopt;
  const auto header = Reader(records).fixed<uint64_t>();
  const auto size = static_cast<uint32_t>(header);
  if (header != header_for(size)) return fail("a record's size was changed on its way");
  if (size > max_size) return fail("a record has {} bytes, and the limit is {}", size, max_size);
  if (records.size() < size + kRecordOverhead) return std::nullopt;
  return size;
}

size_t RecordOpener::missing_bytes(ByteView records) {
  if (records.size() < kRecordHeaderSize) return 0;
  return std::max(claimed_record_size(records), records.size()) - records.size();
}

Result<> RecordOpener::open(ByteView records, std::span<uint8_t> frame) {
  const size_t size = frame.size() + kRecordOverhead;
  CCR_CHECK(records.size() >= size && claimed_record_size(records) == size);
  std::array<uint8_t, kTagSize> tag{};
  std::copy_n(&records[size - kTagSize], kTagSize, tag.begin());
  cipher_.begin(records.first(kRecordHeaderSize));
  cipher_.add(records.subspan(kRecordHeaderSize, frame.size()), frame.data());
  if (!cipher_.finish(tag)) has_failed_ = true;
  if (has_failed_) return fail("a record was changed on its way");
  return {};
}

}  // namespace ccr::net
