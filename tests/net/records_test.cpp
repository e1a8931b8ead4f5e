// Records against docs/formats/records.md, and what a link makes of somebody on its path.
#include "net/records.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <future>

#include "base/wire.h"
#include "tests/net/support.h"

namespace ccr::net::test {
namespace {

using testing::HasSubstr;

constexpr RecordSecret kSecret{9, 8, 7};

// The format's page, in OpenSSL's own HMAC and cipher.
class Reference {
 public:
  explicit Reference(ByteView secret) { derive(secret); }

  Bytes seal(ByteView frame) {
    if (records_ == 65'536 || bytes_ >= 256 * kMiB) derive(Bytes(&material_[28], &material_[60]));
    Bytes nonce(&material_[16], &material_[28]);
    nonce[11] ^= records_ % 256;
    nonce[10] ^= records_ / 256;
    ++records_;
    bytes_ += frame.size();
    Bytes record;
    Writer(record).fixed(static_cast<uint32_t>(frame.size()));
    Writer(record).fixed(static_cast<uint32_t>(frame.size() * 2'654'435'761));
    record.resize(8 + frame.size() + 16);
    EVP_CIPHER_CTX* const context = context_.get();
    int size = 0;
    EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, material_.data(), nonce.data());
    EVP_EncryptUpdate(context, nullptr, &size, record.data(), 8);
    EVP_EncryptUpdate(context, &record[8], &size, frame.data(), static_cast<int>(frame.size()));
    EVP_EncryptFinal_ex(context, &record[8], &size);
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, &record[8 + frame.size()]);
    return record;
  }

 private:
  void derive(ByteView secret) {
    for (const size_t block : {0, 1}) {
      Bytes input(material_.begin(), material_.begin() + 32 * block);
      append(input, as_bytes("ccr record key"));
      input.push_back(block + 1);
      HMAC(EVP_sha256(), secret.data(), 32, input.data(), input.size(), &material_[32 * block], nullptr);
    }
    records_ = bytes_ = 0;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
  std::array<uint8_t, 64> material_{};
  size_t records_ = 0;
  size_t bytes_ = 0;
};

std::optional<Bytes> open_first(RecordOpener& opener, ByteView records) {
  const std::optional<size_t> size =
      RecordOpener::whole_frame_size(records, kMaxFrameSize).value_or(std::nullopt);
  Bytes frame(size.value_or(0));
  return size && opener.open(records, frame) ? std::optional(frame) : std::nullopt;
}

class Records : public testing::Test {
 protected:
  Bytes seal(ByteView frame, size_t cut = 0) {
    sealer_.seal({frame.first(cut), {}, frame.subspan(cut)}, queue_);
    Bytes record(queue_.view().begin(), queue_.view().end());
    queue_.pop(record.size());
    return record;
  }
  bool agrees(const Bytes& frame, size_t cut = 0) {
    const Bytes record = seal(frame, cut);
    return record == reference_.seal(frame) && open_first(opener_, record) == frame;
  }

  ByteQueue queue_;
  RecordSealer sealer_{kSecret};
  RecordOpener opener_{kSecret};
  Reference reference_{kSecret};
};

TEST_F(Records, FollowTheFormatAtEverySizeAndCut) {
  std::mt19937_64 random(1);
  for (size_t size = 0; size < kMaxFrameSize; size += size < 2 * kKiB ? 1 : 1 + random() % (size / 4))
    ASSERT_TRUE(agrees(random_bytes(size, size), random() % (size + 1))) << size;
}

TEST_F(Records, ChangeTheirKeyAfterManyRecords) {
  for (uint64_t count = 0; count < 2 * kRecordsPerKey + 2; ++count) ASSERT_TRUE(agrees({1})) << count;
}

TEST_F(Records, ChangeTheirKeyAfterManyBytes) {
  const Bytes frame = random_bytes(kMaxFrameSize, 1);
  for (uint64_t count = 0; count < kBytesPerKey / frame.size() + 2; ++count)
    ASSERT_TRUE(agrees(frame)) << count;
}

TEST_F(Records, DoNotOpenWithAnyBitChanged) {
  Bytes records = seal(random_bytes(40, 1));
  const size_t bits = 8 * records.size();
  append(records, seal(Bytes(kKiB)));
  for (size_t bit = 0; bit < bits; ++bit) {
    Bytes changed = records;
    changed[bit / 8] ^= 1 << bit % 8;
    RecordOpener opener(kSecret);
    ASSERT_FALSE(open_first(opener, changed)) << bit;
  }
}

TEST_F(Records, AreNotAwaitedWithAnyTwoBitsOfTheHeaderChanged) {
  const Bytes record = seal(Bytes(40));
  for (size_t bits = 0; bits < size_t{64} * 64; ++bits) {
    Bytes header;
    Writer(header).fixed(Reader(record).fixed<uint64_t>() ^ (1UL << bits / 64 | 1UL << bits % 64));
    ASSERT_FALSE(RecordOpener::whole_frame_size(header, kMaxFrameSize).has_value()) << bits;
  }
}

TEST_F(Records, OpenOnlyOnceAndInOrder) {
  const std::array records = {seal(Bytes{0}), seal(Bytes{1}), seal(Bytes{2})};
  RecordOpener skipping(kSecret);
  EXPECT_FALSE(open_first(skipping, records[1]));
  EXPECT_TRUE(open_first(opener_, records[0]));
  EXPECT_FALSE(open_first(opener_, records[0]));
  EXPECT_FALSE(open_first(opener_, records[2])) << "a failure is final";
}

TEST_F(Records, AreTakenOnlyWhenWholeAndWithinTheLimit) {
  const Bytes record = seal(Bytes(10));
  for (size_t size = 0; size <= record.size(); ++size) {
    const ByteView part = ByteView(record).first(size);
    EXPECT_EQ(RecordOpener::whole_frame_size(part, 10).value().has_value(), size == record.size());
    EXPECT_EQ(RecordOpener::missing_bytes(part), size < 8 ? 0 : record.size() - size);
    EXPECT_EQ(RecordOpener::whole_frame_size(part, 9).has_value(), size < 8);
  }
}

// A link whose bytes pass through the test, which may change them.
class OnThePath : public testing::Test {
 protected:
  using Change = std::function<void(Bytes&)>;

  void SetUp() override {
    out_ = Link::dial(loop_, security_, local_address(listener_.get()), {}, dialer_.handlers());
    run_until(loop_,
              [&] { return static_cast<bool>(near_ = Fd(::accept(listener_.get(), nullptr, nullptr))); });
  }
  static void forward(const Fd& from, const Fd& to, const Change& change) {
    Bytes bytes(64 * kKiB);
    const ssize_t count = ::recv(from.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (count == 0) ::shutdown(to.get(), SHUT_WR);
    if (count <= 0) return;
    bytes.resize(count);
    if (change) change(bytes);
    ::send(to.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  void relay_until(const std::function<bool()>& done, const Change& outbound = {}) {
    run_until(loop_, [&] {
      forward(near_, far_, outbound);
      forward(far_, near_, {});
      if (reception_.has_caller())
        in_ = Link::accept(loop_, reception_.next().incoming, acceptor_.handlers());
      return done();
    });
  }
  std::string ending_of_acceptor(const Change& change) {
    relay_until([&] { return dialer_.opened; });
    out_.send({as_bytes("an order")});
    relay_until([&] { return acceptor_.closed.has_value(); }, change);
    return acceptor_.closed.value_or(Closed()).message;
  }

  SecretFile secret_;
  Security security_ = secret_.load();
  Loop loop_;
  Reception reception_{loop_, security_};
  Fd listener_ = resolve({"127.0.0.1", 0}).and_then(listen_on).value();
  Fd near_;
  Fd far_ = connect_plainly(reception_.address());
  Recorder dialer_;
  Recorder acceptor_;
  Link out_;
  Link in_;
};

TEST_F(OnThePath, AFrameIsOneRecordThatHidesIt) {
  relay_until([&] { return dialer_.opened; });
  const Bytes frame(50'000, 'x');
  out_.send({frame});
  Bytes seen;
  relay_until([&] { return !acceptor_.frames.empty(); }, [&](Bytes& bytes) { append(seen, bytes); });
  EXPECT_EQ(acceptor_.frames[0], frame);
  EXPECT_EQ(seen.size(), frame.size() + kRecordOverhead);
  EXPECT_EQ(as_text(seen).find("xxxxxxxx"), std::string_view::npos);
}

TEST_F(OnThePath, AChangedRecordEndsTheLink) {
  EXPECT_THAT(ending_of_acceptor([](Bytes& bytes) { bytes[10] ^= 1; }), HasSubstr("changed on its way"));
  EXPECT_TRUE(acceptor_.frames.empty());
}

TEST_F(OnThePath, ARepeatedRecordEndsTheLink) {
  EXPECT_THAT(ending_of_acceptor([](Bytes& bytes) { append(bytes, Bytes(bytes)); }),
              HasSubstr("changed on its way"));
  EXPECT_EQ(acceptor_.frames.size(), 1);
}

TEST_F(OnThePath, AChangedSizeEndsTheLinkAtOnce) {
  EXPECT_THAT(ending_of_acceptor([](Bytes& bytes) { bytes[2] ^= 0x20; }), HasSubstr("size was changed"));
}

TEST_F(OnThePath, AHugeSizeEndsTheLinkAtOnce) {
  Bytes header = Reference(kSecret).seal(Bytes(kMaxFrameSize + 1));
  header.resize(kRecordHeaderSize);
  EXPECT_THAT(ending_of_acceptor([&](Bytes& bytes) { bytes = header; }), HasSubstr("the limit is 4194304"));
}

// Each side has sent one record by then, so only the keys tell the directions apart.
TEST_F(OnThePath, ARecordThatIsSentBackEndsTheLink) {
  relay_until([&] { return dialer_.opened; });
  out_.send({as_bytes("an order")});
  run_until(loop_, [&] {
    forward(near_, near_, {});
    return dialer_.closed || !dialer_.frames.empty();
  });
  EXPECT_TRUE(dialer_.frames.empty());
}

// The offer becomes an extension that the acceptor does not know, and so ignores.
TEST_F(OnThePath, HidingTheOfferBreaksTheHandshake) {
  const auto hide = [](Bytes& bytes) {
    if (const size_t name = as_text(bytes).find("\5ccr/5"); name != std::string_view::npos)
      bytes[name - 6] = 0x7a;
  };
  relay_until([&] { return dialer_.closed || dialer_.opened; }, hide);
  EXPECT_FALSE(dialer_.opened || in_);
}

TEST(Fallback, AnAcceptorThatChoosesNoProtocolGetsFramesInsideTls) {
  const SecretFile secret;
  const Security security = secret.load();
  const Fd listener = resolve({"127.0.0.1", 0}).and_then(listen_on).value();
  const Tls tls = security.new_tls();
  SSL_CTX_set_alpn_select_cb(SSL_get_SSL_CTX(tls.get()), nullptr, nullptr);
  auto dialed = std::async(
      [&] { return BlockingLink::dial(secret.load(), local_address(listener.get()), {}, kPatience); });
  Fd socket;
  Loop idle;
  run_until(idle, [&] { return static_cast<bool>(socket = Fd(::accept(listener.get(), nullptr, nullptr))); });
  SSL_set_fd(tls.get(), socket.get());
  ASSERT_EQ(SSL_accept(tls.get()), 1);

  Bytes hello(kKiB);
  hello.resize(std::max(SSL_read(tls.get(), hello.data(), kKiB), 4));
  EXPECT_TRUE(decode_hello(ByteView(hello).subspan(kFrameHeaderSize)));
  const Bytes answer = encode_answer({.version = 5});
  Bytes frame;
  Writer(frame).fixed(frame_size({answer}));
  append(frame, answer);
  ASSERT_GT(SSL_write(tls.get(), frame.data(), static_cast<int>(frame.size())), 0);
  EXPECT_EQ(dialed.get().value().version(), 5);
}

}  // namespace
}  // namespace ccr::net::test
