#include "backup/cipher.h"

#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/rand.h>

#include <algorithm>
#include <cstring>

#include "base/crypto.h"

namespace ccr::backup {
namespace {

constexpr size_t kMinKeySize = 16;
constexpr size_t kMaxKeySize = 4 * kKiB;
constexpr std::string_view kPurpose = "ccr stored data 1";

using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

// All but the tag.
Context run_gcm(bool encrypts, const uint8_t* key, uint64_t number, ByteView context,
                std::span<uint8_t> message) {
  std::array<uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(crypto_library(), "AES-256-GCM", nullptr);
  Context gcm(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size = 0;
  CCR_CHECK(gcm && EVP_CipherInit(gcm.get(), cipher, key, nonce.data(), encrypts ? 1 : 0) == 1);
  CCR_CHECK(EVP_CipherUpdate(gcm.get(), nullptr, &size, context.data(), static_cast<int>(context.size())) ==
            1);
  CCR_CHECK(EVP_CipherUpdate(gcm.get(), message.data(), &size, message.data(),
                             static_cast<int>(message.size())) == 1);
  return gcm;
}

}  // namespace

Result<std::optional<Key>> Key::load(const Path& file) {
  if (file.empty()) return std::nullopt;
  Bytes material = CCR_TRY(read_file(file, kMaxKeySize));
  material.resize(as_text(material).find_last_not_of("\r\n") + 1);
  if (material.size() < kMinKeySize)
    return fail("the key in {} has under {} bytes; `openssl rand -hex 32` makes one", file.string(),
                kMinKeySize);
  return Key{std::move(material)};
}

Cipher::Cipher(const Key& key, const CipherHeader& header) : header_(header) {
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> hkdf(
      EVP_PKEY_CTX_new_from_name(crypto_library(), "HKDF", nullptr), EVP_PKEY_CTX_free);
  std::array<uint8_t, sizeof key_ + sizeof header_.key_check> derived{};
  size_t size = derived.size();
  CCR_CHECK(hkdf && EVP_PKEY_derive_init(hkdf.get()) == 1 &&
            EVP_PKEY_CTX_set_hkdf_md(hkdf.get(), EVP_sha256()) == 1);
  CCR_CHECK(EVP_PKEY_CTX_set1_hkdf_salt(hkdf.get(), header.salt.data(), header.salt.size()) == 1);
  CCR_CHECK(EVP_PKEY_CTX_set1_hkdf_key(hkdf.get(), key.material.data(), key.material.size()) == 1);
  CCR_CHECK(EVP_PKEY_CTX_add1_hkdf_info(hkdf.get(), as_bytes(kPurpose).data(), kPurpose.size()) == 1);
  CCR_CHECK(EVP_PKEY_derive(hkdf.get(), derived.data(), &size) == 1);
  std::ranges::copy(std::span(derived).first(key_.size()), key_.begin());
  std::ranges::copy(std::span(derived).subspan(key_.size()), header_.key_check.begin());
}

Cipher Cipher::draw(const Key& key) {
  CipherHeader header;
  CCR_CHECK(RAND_bytes_ex(crypto_library(), header.salt.data(), header.salt.size(), 0) == 1);
  return {key, header};
}

Result<Cipher> Cipher::open(const Key& key, const CipherHeader& header) {
  Cipher cipher(key, header);
  if (cipher.header_.key_check != header.key_check)
    return fail("it was encrypted with another key, or its start is damaged");
  return cipher;
}

Cipher::Tag Cipher::encrypt(uint64_t number, ByteView context, std::span<uint8_t> message) const {
  const Context gcm = run_gcm(true, key_.data(), number, context, message);
  Tag tag{};
  int size = 0;
  CCR_CHECK(EVP_CipherFinal_ex(gcm.get(), tag.data(), &size) == 1);
  CCR_CHECK(EVP_CIPHER_CTX_ctrl(gcm.get(), EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool Cipher::decrypt(uint64_t number, ByteView context, std::span<uint8_t> message, Tag tag) const {
  const Context gcm = run_gcm(false, key_.data(), number, context, message);
  int size = 0;
  CCR_CHECK(EVP_CIPHER_CTX_ctrl(gcm.get(), EVP_CTRL_GCM_SET_TAG, tag.size(), tag.data()) == 1);
  return EVP_CipherFinal_ex(gcm.get(), tag.data(), &size) == 1;
}

Result<> check_encryption(bool is_encrypted, const std::optional<Key>& key) {
  if (is_encrypted && !key) return fail("it is encrypted, and needs --key-file");
  if (!is_encrypted && key) return fail("it is not encrypted, though --key-file is given");
  return {};
}

}  // namespace ccr::backup
