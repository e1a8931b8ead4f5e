// One direction of a link after its handshake: each frame is one AES-128-GCM record, whatever its size.
// docs/formats/records.md has the format. No I/O; one thread at a time.
//
// Neither a nonce nor a change of key is sent. Both ends count records, so one that is lost, repeated or out
// of order fails to open. Nothing here can be copied or rewound, so no nonce is used twice.
#pragma once

#include <openssl/types.h>

#include <array>
#include <initializer_list>
#include <memory>
#include <optional>

#include "net/byte_queue.h"
#include "net/frame.h"

namespace ccr::net {

inline constexpr size_t kTagSize = 16;
inline constexpr size_t kRecordHeaderSize = 8;
inline constexpr size_t kRecordOverhead = kRecordHeaderSize + kTagSize;

// RFC 8446 section 5.5 allows over 300 GiB under one key.
inline constexpr uint64_t kRecordsPerKey = uint64_t{1} << 16;
inline constexpr uint64_t kBytesPerKey = 256 * kMiB;

using RecordSecret = std::array<uint8_t, 32>;  // of one direction of one link

// The cipher, with the key and the nonce of the next record.
class RecordCipher {
 public:
  RecordCipher(const RecordSecret& secret, bool seals);
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;
  ~RecordCipher();

  // A record takes these in order. Its header says how much text follows.
  void begin(ByteView header);
  void add(ByteView text, uint8_t* out);          // which is where the text lies, or does not overlap it
  bool finish(std::span<uint8_t, kTagSize> tag);  // gives the tag, or says whether it is right

 private:
  void renew_key();

  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
  const bool seals_;
  RecordSecret next_secret_;
  std::array<uint8_t, 12> iv_{};
  uint64_t records_ = 0;  // under this key
  uint64_t bytes_ = 0;
};

class RecordSealer {
 public:
  explicit RecordSealer(const RecordSecret& secret) : cipher_(secret, true) {}

  void seal(std::initializer_list<ByteView> parts, ByteQueue& to);  // of one frame

 private:
  RecordCipher cipher_;
};

class RecordOpener {
 public:
  explicit RecordOpener(const RecordSecret& secret) : cipher_(secret, false) {}

  // The size of the frame in the first record, once all of that is there. Until the record is open, that is
  // only the word of whoever is on the path.
  static Result<std::optional<size_t>> whole_frame_size(ByteView records, size_t max_size);
  static size_t missing_bytes(ByteView records);  // of the first record, by the same word; 0 if it is unknown

  // Opens a whole first record into `frame`, which is where its text lies, or outside `records`. After one
  // failure, all others fail too.
  Result<> open(ByteView records, std::span<uint8_t> frame);

 private:
  RecordCipher cipher_;
  bool has_failed_ = false;
};

}  // namespace ccr::net
