// Folders, and what people type. tests/ops/test_two_sites.py has S3.
#include <thread>

#include "archive/s3_client.h"
#include "tests/archive/fixture.h"

namespace ccr::archive {
namespace {

TEST_F(ArchiveTest, OneOfManyWritersGetsAName) {
  std::atomic<int> winners = 0;
  std::vector<std::jthread> writers(8);
  for (std::jthread& writer : writers)
    writer = std::jthread([&] { winners += archive_->store().create("a/b/c", as_bytes("x")) ? 1 : 0; });
  writers.clear();
  EXPECT_EQ(winners, 1);
  EXPECT_EQ(objects().size(), 1U);
}

TEST_F(ArchiveTest, TheLogsEndsAreFoundAcrossFoldersAndAmongStrayFiles) {
  for (const std::string& name : {log_name(998) + ".1f.new", log_name(999), log_name(1000), log_name(2001),
                                  log_name(2002) + ".1f.new", std::string("log/notes")})
    ASSERT_TRUE(archive_->store().create(name, as_bytes("x")));
  EXPECT_EQ(archive_->first_number().value(), 999U);
  EXPECT_EQ(archive_->last_number().value(), 2001U);
  EXPECT_EQ(archive_->last_number(1000).value(), 2001U);
}

TEST(Url, NoErrorRepeatsAPassword) {
  for (const char* url : {"s3://key:sword/fish@vault/ccr", "https://key:sword/fish@vault/ccr"})
    EXPECT_EQ(canonical_url(url).error().message.find("sword"), std::string::npos) << url;
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}) ::setenv(name, "key", 1);
  for (const char* endpoint : {"http://key:swordfish@127.0.0.1:9", "key:swordfish@127.0.0.1:9"}) {
    ::setenv("AWS_ENDPOINT_URL_S3", endpoint, 1);
    const Result<S3Settings> settings = S3Settings::from_environment("vault");
    EXPECT_TRUE(!settings && settings.error().message.find("sword") == std::string::npos) << endpoint;
  }
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ENDPOINT_URL_S3"})
    ::unsetenv(name);
}

TEST(Url, HasOneForm) {
  EXPECT_EQ(canonical_url("s3://vault/").value(), "s3://vault");
  EXPECT_EQ(canonical_url("s3://vault//a/b").value(), "s3://vault/a/b");
  EXPECT_EQ(canonical_url("file:///mnt/./vault/").value(), "/mnt/vault");
  EXPECT_EQ(canonical_url("vault").value(), std::filesystem::current_path() / "vault");
  EXPECT_FALSE(canonical_url("https://vault.example/a"));
  for (const char* mistyped : {"s3:/vault", "s3:vault/ccr", "ops@vault:/srv/ccr"})
    EXPECT_FALSE(canonical_url(mistyped)) << mistyped;
  EXPECT_EQ(canonical_url("/mnt/09:30").value(), "/mnt/09:30");
}

TEST(Timestamp, IsReadAsPeopleWriteIt) {
  for (const char* text :
       {"2027-01-08T09:30:00.25Z", "2027-01-08t10:30:00.250000999+01:00", "2027-01-08 04:00:00,25-0530"})
    EXPECT_EQ(parse_timestamp(text).value(), 1'799'400'600'250'000) << text;
  EXPECT_EQ(format_timestamp(1'799'400'600'250'000), "2027-01-08T09:30:00.250000Z");
  for (const char* text :
       {"2027-01-08T09:30:00", "2027-02-30T09:30:00Z", "2027-01-08T24:00:00Z", "yesterday", ""})
    EXPECT_FALSE(parse_timestamp(text)) << text;
}

}  // namespace
}  // namespace ccr::archive
