// Nothing that is read is trusted.
#include "backup/encryption.h"
#include "tests/archive/fixture.h"

namespace ccr::archive {
namespace {

using testing::HasSubstr;

const Key kKey{Bytes(32, 'k')};

class Damage : public ArchiveTest, public testing::WithParamInterface<bool> {
 protected:
  Damage() { archive_.emplace(open_folder_store(folder_), folder_, key()); }

  static std::optional<Key> key() { return GetParam() ? std::optional(kKey) : std::nullopt; }

  void fill() {
    ship_replies({10});
    take_base(11);
    ship_replies({20, 30});
    ASSERT_TRUE(Shipper(*archive_, witness_).step(record_, Time(1s), 35));
  }
};

INSTANTIATE_TEST_SUITE_P(WithKey, Damage, testing::Bool());

TEST_P(Damage, EveryFlippedBitAndEveryCutIsNoticed) {
  const Digested object = wrap("name", as_bytes("payload"), key());
  const Bytes whole(object.bytes.view().begin(), object.bytes.view().end());
  EXPECT_EQ(as_text(unwrap("name", whole, key()).value().bytes.view()), "payload");
  EXPECT_EQ(as_text(whole).find("payload") == std::string::npos, GetParam());
  EXPECT_FALSE(unwrap("other", whole, key()));
  EXPECT_THAT(error_of(unwrap("name", whole, Key{Bytes(32, 'x')})),
              HasSubstr(GetParam() ? "another key" : "not encrypted"));
  for (size_t bit = 0; bit < whole.size() * 8; ++bit) {
    Bytes damaged = whole;
    damaged[bit / 8] ^= 1 << bit % 8;
    ASSERT_FALSE(unwrap("name", damaged, key())) << bit;
    damaged.resize(bit / 8);
    ASSERT_FALSE(unwrap("name", damaged, key())) << bit;
  }
}

TEST_P(Damage, NoObjectThatMattersCanGoUnnoticed) {
  fill();
  for (const Path& file : objects()) {
    std::filesystem::rename(file, folder_ / "aside");
    if (file == folder_ / log_name(4)) {
      EXPECT_EQ(restore(), "30");
    } else {
      EXPECT_THAT(restore(), HasSubstr("missing")) << file;
      EXPECT_THAT(restore(35), HasSubstr("missing")) << file;
    }
    std::filesystem::rename(folder_ / "aside", file);
  }
}

TEST_P(Damage, MomentsBeforeItCanStillBeRestored) {
  fill();
  std::filesystem::resize_file(folder_ / log_name(3), 100);
  EXPECT_THAT(restore(25), HasSubstr("the log before it ends at 1970-01-01T00:00:00.000020Z"));
  EXPECT_EQ(restore(20), "20");
  EXPECT_THAT(trail(), testing::StartsWith("10 20 cannot use"));
}

TEST_P(Damage, AnObjectOfAnotherArchiveIsNoticed) {
  fill();
  const Bytes foreign = read_file(folder_ / log_name(3), kMiB).value();
  for (const Path& file : objects()) std::filesystem::remove(file);
  witness_.log.clear();
  ++record_.spec.id;
  fill();
  ASSERT_TRUE(replace_file(folder_ / log_name(3), foreign));
  EXPECT_THAT(restore(), HasSubstr("003 is of another history"));
  EXPECT_THAT(trail(), HasSubstr("003 is of another history"));
}

TEST_F(ArchiveTest, AStoreThatOverwritesIsRefused) {
  struct Careless final : ObjectStore {
    Result<> create(const std::string&, ByteView) override { return {}; }
    Result<Bytes> get(const std::string&) override { return {}; }
    Result<> list(const std::string&, const std::string&, const Visit&) override { return {}; }
    Result<std::vector<std::string>> folders() override { return {}; }
    Result<> remove(const std::string&) override { return {}; }
    Result<bool> has_atomic_writes() override { return true; }
  };
  EXPECT_THAT(error_of(Archive(std::make_shared<Careless>(), "url", {}).append({.number = 1})),
              HasSubstr("ignores If-None-Match"));
}

Bytes encrypted(ByteView plain) {
  Bytes file;
  backup::Encryptor encryptor(kKey, [&](ByteView bytes) -> Result<> {
    append(file, bytes);
    return {};
  });
  EXPECT_TRUE(encryptor.write(plain) && encryptor.finish());
  return file;
}

Result<Bytes> decrypted(ByteView file) {
  backup::Decryptor decryptor(kKey, [&](std::span<uint8_t> to) -> Result<size_t> {
    const size_t count = std::min({to.size(), file.size(), size_t{1000}});
    std::ranges::copy(file.first(count), to.begin());
    file = file.subspan(count);
    return count;
  });
  Bytes plain(kMiB);
  plain.resize(CCR_TRY(backup::read_fully(std::bind_front(&backup::Decryptor::read, &decryptor), plain)));
  return plain;
}

TEST(EncryptedBackup, IsWholeOrRefused) {
  constexpr size_t kStart = 52;
  constexpr size_t kChunk = 256 * kKiB + 16;
  const Bytes plain(512 * kKiB, 'p');
  Bytes file = encrypted(plain);
  EXPECT_EQ(decrypted(file).value(), plain);
  for (const size_t size :
       {size_t{20}, kStart, kStart + 100, kStart + kChunk, kStart + 2 * kChunk, file.size() - 1})
    EXPECT_THAT(error_of(decrypted(ByteView(file).first(size))), HasSubstr("cut short")) << size;
  file.push_back(0);
  EXPECT_FALSE(decrypted(file));
  file.pop_back();
  std::swap_ranges(&file[kStart], &file[kStart + kChunk], &file[kStart + kChunk]);
  EXPECT_FALSE(decrypted(file));
}

// Never edit a sample: a new format gets a new one.
TEST(Sample, WhatWasEncryptedStillOpens) {
  const Bytes object = read_file(CCR_SAMPLES "/encrypted-v1/object", kMiB).value();
  EXPECT_EQ(as_text(unwrap("object", object, kKey).value().bytes.view()), "an object");
  EXPECT_EQ(as_text(decrypted(read_file(CCR_SAMPLES "/encrypted-v1/backup", kMiB).value()).value()),
            "a backup");
}

TEST(Sample, DISABLED_Write) {
  std::filesystem::create_directory(CCR_SAMPLES "/encrypted-new");
  EXPECT_TRUE(replace_file(CCR_SAMPLES "/encrypted-new/object",
                           wrap("object", as_bytes("an object"), kKey).bytes.view()));
  EXPECT_TRUE(replace_file(CCR_SAMPLES "/encrypted-new/backup", encrypted(as_bytes("a backup"))));
}

}  // namespace
}  // namespace ccr::archive
