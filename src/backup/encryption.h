// An encrypted backup: the plain one's bytes, in chunks that are authenticated one by one. See
// docs/formats/backup.md. Without a key, both classes pass the bytes on as they are.
#pragma once

#include "backup/cipher.h"
#include "backup/file.h"

namespace ccr::backup {

inline constexpr std::string_view kEncryptedMagic = "ccrcrypt";

class Encryptor {
 public:
  Encryptor(const std::optional<Key>& key, Sink sink);

  Result<> write(ByteView bytes);
  Result<> finish() { return cipher_ ? write_chunk() : Result<>(); }

 private:
  Result<> write_chunk();

  std::optional<Cipher> cipher_;
  Sink sink_;
  Bytes chunk_;
  uint64_t chunk_count_ = 0;
};

// Gives no byte that it has not authenticated, and fails at the end of a file that is cut short.
class Decryptor {
 public:
  Decryptor(std::optional<Key> key, Source source) : key_(std::move(key)), source_(std::move(source)) {}

  Result<size_t> read(std::span<uint8_t> to);  // as a Source

 private:
  Result<> read_start();
  Result<> read_chunk();

  std::optional<Key> key_;
  Source source_;
  bool has_started_ = false;
  bool has_ended_ = false;
  std::optional<Cipher> cipher_;
  Bytes chunk_;
  ByteView unread_;
  uint64_t chunk_count_ = 0;
};

}  // namespace ccr::backup
