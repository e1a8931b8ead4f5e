// What `--key-file` does: AES-256-GCM, under a key that HKDF derives for each file. See
// docs/formats/backup.md. Any thread may call.
#pragma once

#include <array>

#include "base/file.h"

namespace ccr::backup {

struct Key {
  // Nothing if the path is empty. A file has at least 16 bytes, and line breaks at its end do not count.
  static Result<std::optional<Key>> load(const Path& file);

  Bytes material;
};

// Stands in the clear before a file's ciphertext.
struct CipherHeader {
  std::array<uint8_t, 32> salt{};
  std::array<uint8_t, 8> key_check{};
};

class Cipher {
 public:
  using Tag = std::array<uint8_t, 16>;

  static Cipher draw(const Key& key);                                      // for a new file
  static Result<Cipher> open(const Key& key, const CipherHeader& header);  // fails for another key

  const CipherHeader& header() const { return header_; }
  // In place. Each of a file's messages needs a number of its own. `context` is authenticated too.
  Tag encrypt(uint64_t number, ByteView context, std::span<uint8_t> message) const;
  [[nodiscard]] bool decrypt(uint64_t number, ByteView context, std::span<uint8_t> message, Tag tag) const;

 private:
  Cipher(const Key& key, const CipherHeader& header);

  CipherHeader header_;
  std::array<uint8_t, 32> key_{};
};

// A key must not be content with plain bytes, or anybody could put those in the place of encrypted ones.
Result<> check_encryption(bool is_encrypted, const std::optional<Key>& key);

}  // namespace ccr::backup
