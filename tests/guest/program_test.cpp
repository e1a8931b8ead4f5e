#include <gmock/gmock.h>

#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

using channel::inspect_program;
using ::testing::HasSubstr;

Bytes probe() { return must(read_file(program_path("ccr-probe-guest"), kGiB)); }
std::string refusal(ByteView elf) { return inspect_program(elf).error().message; }

TEST(Program, AGuestIsAccepted) {
  const channel::ProgramInfo program = must(inspect_program(probe()));
  const uint64_t size = channel::image_size(program, 16 * kGiB);
  EXPECT_EQ(size % kBlockSize, 0);
  EXPECT_GT(size, 16 * kGiB + program.data_size);
  EXPECT_LT(size, 16 * kGiB * 1.02);
  EXPECT_TRUE(channel::check_kernel());
  EXPECT_NE(channel::cpu_features(), 0);
}

TEST(Program, OtherFilesAreRefused) {
  EXPECT_THAT(refusal({}), HasSubstr("not an ELF executable"));
  EXPECT_THAT(refusal(as_bytes("#!/bin/sh\n")), HasSubstr("not an ELF executable"));
  EXPECT_THAT(refusal(must(read_file(program_path("guest_test"), kGiB))), HasSubstr("dynamically linked"));
  EXPECT_THAT(refusal(ByteView(probe()).first(100)), HasSubstr("truncated"));
  EXPECT_THAT(refusal(ByteView(probe()).first(100000)), HasSubstr("truncated"));
}

TEST(Program, OtherKindsOfStaticProgramAreRefused) {
  Bytes elf = probe();
  const size_t note = as_text(elf).find(std::string_view("ccr\0", 4));
  ++elf[note + 4];
  EXPECT_THAT(refusal(elf), HasSubstr("link it again"));
  elf[note] = 'x';
  EXPECT_THAT(refusal(elf), HasSubstr("not a ccr guest"));
  elf[offsetof(Elf64_Ehdr, e_type)] = ET_DYN;
  EXPECT_THAT(refusal(elf), HasSubstr("position-independent"));
}

}  // namespace
}  // namespace ccr::testing
