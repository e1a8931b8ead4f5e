#include "backup/encryption.h"

namespace ccr::backup {
namespace {

constexpr uint32_t kVersion = 1;
constexpr size_t kChunkSize = 256 * kKiB;  // only the last is shorter, and it may be empty
constexpr size_t kTagSize = sizeof(Cipher::Tag);

}  // namespace

Encryptor::Encryptor(const std::optional<Key>& key, Sink sink) : sink_(std::move(sink)) {
  if (key) cipher_ = Cipher::draw(*key);
}

Result<> Encryptor::write(ByteView bytes) {
  if (!cipher_) return sink_(bytes);
  while (!bytes.empty()) {
    const size_t count = std::min(bytes.size(), kChunkSize - chunk_.size());
    append(chunk_, bytes.first(count));
    bytes = bytes.subspan(count);
    if (chunk_.size() == kChunkSize) CCR_TRY(write_chunk());
  }
  return {};
}

Result<> Encryptor::write_chunk() {
  if (chunk_count_ == 0) {
    Bytes start;
    Writer writer(start);
    writer.raw(as_bytes(kEncryptedMagic));
    writer.fixed(kVersion);
    writer.fixed(cipher_->header());
    CCR_TRY(sink_(start));
  }
  const Cipher::Tag tag = cipher_->encrypt(chunk_count_++, as_bytes(kEncryptedMagic), chunk_);
  append(chunk_, tag);
  CCR_TRY(sink_(chunk_));
  chunk_.clear();
  return {};
}

Result<size_t> Decryptor::read(std::span<uint8_t> to) {
  if (!std::exchange(has_started_, true)) CCR_TRY(read_start());
  if (unread_.empty() && !key_) return source_(to);
  if (unread_.empty() && !has_ended_) CCR_TRY(read_chunk());
  const size_t count = std::min(to.size(), unread_.size());
  std::copy_n(unread_.data(), count, to.data());
  unread_ = unread_.subspan(count);
  return count;
}

Result<> Decryptor::read_start() {
  chunk_.resize(kEncryptedMagic.size());
  const size_t size = CCR_TRY(read_fully(source_, chunk_));
  unread_ = ByteView(chunk_).first(size);
  CCR_TRY(check_encryption(as_text(unread_) == kEncryptedMagic, key_));
  if (!key_) return {};
  unread_ = {};
  chunk_.resize(sizeof kVersion + sizeof(CipherHeader));
  if (CCR_TRY(read_fully(source_, chunk_)) < chunk_.size()) return fail("the backup is cut short");
  Reader reader(chunk_);
  if (const auto version = reader.fixed<uint32_t>(); version != kVersion)
    return fail("the backup's encryption is of version {}, and this ccr reads version {}", version, kVersion);
  cipher_ = CCR_TRY(Cipher::open(*key_, reader.fixed<CipherHeader>()));
  return {};
}

Result<> Decryptor::read_chunk() {
  chunk_.resize(kChunkSize + kTagSize);
  const size_t size = CCR_TRY(read_fully(source_, chunk_));
  if (size < kTagSize) return fail("the backup is cut short");
  const std::span<uint8_t> message = std::span(chunk_).first(size - kTagSize);
  const auto tag = Reader(ByteView(chunk_).subspan(message.size())).fixed<Cipher::Tag>();
  if (!cipher_->decrypt(chunk_count_, as_bytes(kEncryptedMagic), message, tag))
    return fail("the backup is damaged or cut short after byte {}", chunk_count_ * chunk_.size());
  ++chunk_count_;
  has_ended_ = message.size() < kChunkSize;
  unread_ = message;
  return {};
}

}  // namespace ccr::backup
