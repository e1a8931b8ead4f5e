// What a layer lets `ccr cp` do to its files.
#include <gmock/gmock.h>

#include "channel/file_request.h"
#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

using channel::FileAnswer;
using channel::FileRequest;
using ::testing::HasSubstr;
using ::testing::MatchesRegex;

class Journal : public ::testing::Test {
 protected:
  Journal() { host_.play("append\n" + text_); }

  // The answer's bytes, or its reason after a '!'.
  std::string ask(FileRequest request, std::string_view path, std::string_view piece = {}) {
    request.path_size = path.size();
    Bytes data;
    Writer(data).fixed(request);
    const std::string answer =
        host_.query(EventKind::kReadFile, fmt::format("{}{}{}", as_text(data), path, piece));
    Reader reader(as_bytes(answer));
    const auto head = reader.fixed<FileAnswer>();
    trimmed_ = head.is_refused != 0 ? trimmed_ : head.trimmed;
    return (head.is_refused != 0 ? "!" : "") + std::string(as_text(reader.rest()));
  }

  std::string follow(std::string local, FileRequest::Kind kind = FileRequest::Kind::kTrim,
                     uint64_t sender = 1) {
    const size_t size = local.size();
    local.append(kPageSize, '\0');
    channel::PrefixDigest digest;
    while (digest.size < size) digest = digest.and_page(&as_bytes(local)[digest.size]);
    return ask({.kind = kind, .sender = sender, .offset = size, .digest = digest.value}, "journal");
  }

  ServerHost host_;
  const std::string text_ = std::string(5000, 'a') + std::string(5000, 'b');
  uint64_t trimmed_ = 0;
};

TEST_F(Journal, WhatIsTrimmedIsAnErrorAndNeverZeros) {
  EXPECT_EQ(follow(""), text_);
  EXPECT_EQ(follow(text_.substr(0, 8191)), text_.substr(8191));
  EXPECT_EQ(trimmed_, 4096);
  host_.fail_over_at_rest();
  EXPECT_THAT(host_.play("use_first_page"), MatchesRegex("([^\n]* = EIO\n){5}.* = 10000\n"));
  EXPECT_EQ(follow(text_.substr(0, 4096)), text_.substr(4096));
}

TEST_F(Journal, NoWrongCopyTrimsIt) {
  for (const size_t place : {0, 4095, 4096, 9999}) {
    std::string wrong = text_;
    wrong[place] = '\0';
    EXPECT_THAT(follow(wrong), HasSubstr("not the file's first"));
  }
  EXPECT_THAT(follow(text_ + '\0'), HasSubstr("the file only 10000"));
  EXPECT_EQ(follow(text_, FileRequest::Kind::kFollow), "");
  EXPECT_EQ(follow(""), text_);
  EXPECT_THAT(follow(text_, FileRequest::Kind::kTrim, 2), HasSubstr("another `ccr cp --trim`"));
  EXPECT_EQ(follow(""), text_);
  EXPECT_EQ(follow(text_), "");
  EXPECT_THAT(follow(text_.substr(0, 8191)), HasSubstr("8192 are trimmed"));
}

TEST_F(Journal, ARewriteIsFoundAlsoInWhatWasChecked) {
  EXPECT_EQ(follow(text_, FileRequest::Kind::kFollow), "");
  host_.play("rewrite");
  EXPECT_THAT(follow(text_, FileRequest::Kind::kFollow), HasSubstr("not the file's first"));
  EXPECT_THAT(follow(""), HasSubstr("rewritten or preallocated"));
}

TEST_F(Journal, OneThatIsPreallocatedIsNotTrimmed) {
  host_.play("preallocate");
  EXPECT_THAT(follow(text_), HasSubstr("rewritten or preallocated"));
}

TEST_F(Journal, OneThatIsMappedIsNotTrimmed) {
  host_.play("map_journal");
  EXPECT_EQ(follow(text_), "");
  EXPECT_EQ(trimmed_, 0);
}

TEST_F(Journal, OneThatBeginsAnewNeedsANewCopy) {
  EXPECT_EQ(follow(text_), "");
  host_.play("empty_journal");
  const std::string other(20000, 'c');
  host_.play("append\n" + other.substr(10000));
  host_.play("append\n" + other.substr(10000));
  EXPECT_THAT(follow(text_), HasSubstr("not the file's first"));
  EXPECT_EQ(follow(""), other);
}

TEST_F(Journal, AnUploadShowsAllAtOnceAndEachPieceMayComeTwice) {
  const auto put = [&](uint64_t offset, std::string_view piece) {
    return ask({.kind = FileRequest::Kind::kPut, .sender = 7, .offset = offset, .size = 4}, "limit", piece);
  };
  EXPECT_EQ(put(0, "ab") + put(0, "ab"), "");
  host_.fail_over_at_rest();
  EXPECT_EQ(host_.play("show_file\nlimit"), "missing\n");
  EXPECT_EQ(put(2, "cd") + put(2, "cd"), "");
  EXPECT_EQ(host_.play("show_file\nlimit"), "abcd\n");
}

}  // namespace
}  // namespace ccr::testing
