// The links' cipher against OpenSSL's own.
#include "net/cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <optional>
#include <random>

#include "base/bytes.h"

namespace ccr::net {
namespace {

constexpr int kTagSize = 16;

struct Record {
  Bytes nonce, header, text, tag;
  bool operator==(const Record&) const = default;
};

// Makes the calls that OpenSSL's record layer makes, and works in place as that does.
class Direction {
 public:
  Direction(OSSL_LIB_CTX* library, const char* properties, const Bytes& key, bool encrypts)
      : cipher_(EVP_CIPHER_fetch(library, "AES-128-GCM", properties), EVP_CIPHER_free), encrypts_(encrypts) {
    EXPECT_EQ(EVP_CipherInit_ex(context(), cipher_.get(), nullptr, key.data(), nullptr, encrypts), 1);
  }

  std::optional<Record> run(Record record) {
    int size = 0;
    uint8_t* const text = record.text.data();
    record.tag.resize(encrypts_ ? kTagSize : record.tag.size());
    const auto pass_tag = [&](int how) {
      return EVP_CIPHER_CTX_ctrl(context(), how, static_cast<int>(record.tag.size()), record.tag.data()) == 1;
    };
    const bool done =
        EVP_CipherInit_ex(context(), nullptr, nullptr, nullptr, record.nonce.data(), encrypts_) == 1 &&
        (encrypts_ || record.tag.empty() || pass_tag(EVP_CTRL_AEAD_SET_TAG)) &&
        EVP_CipherUpdate(context(), nullptr, &size, record.header.data(),
                         static_cast<int>(record.header.size())) == 1 &&
        EVP_CipherUpdate(context(), text, &size, text, static_cast<int>(record.text.size())) == 1 &&
        EVP_CipherFinal_ex(context(), text + size, &size) == 1 &&
        (!encrypts_ || pass_tag(EVP_CTRL_AEAD_GET_TAG));
    return done ? std::optional(record) : std::nullopt;
  }

  EVP_CIPHER_CTX* context() const { return context_.get(); }
  std::string provider() const { return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())); }

 private:
  std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
  bool encrypts_;
};

class Cipher : public testing::Test {
 protected:
  void SetUp() override {
    if (!__builtin_cpu_supports("aes")) GTEST_SKIP() << "this CPU uses OpenSSL's cipher";
  }

  Bytes random_bytes(size_t size) {
    Bytes bytes(size);
    for (uint8_t& byte : bytes) byte = random_();
    return bytes;
  }
  Record random_record(size_t size) { return {random_bytes(12), random_bytes(5), random_bytes(size), {}}; }

  std::mt19937_64 random_{1};
  Bytes key_ = random_bytes(16);
  Direction sealer_{link_library(), kLinkProperties, key_, true};
  Direction opener_{link_library(), kLinkProperties, key_, false};
  Direction reference_{nullptr, nullptr, key_, true};
};

TEST_F(Cipher, IsUsedByLinksAlone) {
  EXPECT_EQ(sealer_.provider(), "ccr");
  EXPECT_EQ(reference_.provider(), "default");
}

// The library has separate code for each count of blocks up to 48, for longer texts, and for a counter whose
// low byte overflows.
TEST_F(Cipher, AgreesWithOpenSslAtEverySize) {
  for (size_t size = 1; size <= 16 * kKiB + 256; size += size < 2 * kKiB ? 1 : 1 + random_() % 24) {
    const Record plain = random_record(size);
    const std::optional<Record> sealed = reference_.run(plain);
    ASSERT_TRUE(sealed.has_value());
    ASSERT_EQ(sealer_.run(plain), sealed) << size;
    ASSERT_EQ(opener_.run(sealed.value_or(Record())).value_or(Record()).text, plain.text) << size;
  }
}

TEST_F(Cipher, RefusesARecordWithAnyBitChanged) {
  const Record sealed = reference_.run(random_record(100)).value_or(Record());
  for (Bytes Record::* part : {&Record::nonce, &Record::header, &Record::text, &Record::tag}) {
    for (size_t bit = 0; bit < 8 * (sealed.*part).size(); ++bit) {
      Record changed = sealed;
      (changed.*part)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(opener_.run(changed).has_value());
    }
  }
  EXPECT_TRUE(opener_.run(sealed).has_value());
}

TEST_F(Cipher, RefusesAShortOrMissingTag) {
  Record sealed = reference_.run(random_record(100)).value_or(Record());
  ASSERT_TRUE(opener_.run(sealed).has_value());
  for (const size_t size : {0, 12}) {
    Record cut = sealed;
    cut.tag.resize(size);
    EXPECT_FALSE(opener_.run(cut).has_value());
  }
}

TEST_F(Cipher, NeedsANewNonceForEachRecord) {
  ASSERT_TRUE(sealer_.run(random_record(100)).has_value());
  Bytes text = random_bytes(5);
  int size = 0;
  EXPECT_NE(EVP_CipherUpdate(sealer_.context(), nullptr, &size, text.data(), 5), 1);
  EXPECT_NE(EVP_CipherUpdate(sealer_.context(), text.data(), &size, text.data(), 5), 1);
}

}  // namespace
}  // namespace ccr::net
