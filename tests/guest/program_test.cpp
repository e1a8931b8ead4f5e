#include <gmock/gmock.h>

#include "channel/shared.h"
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

TEST(Program, ANativeOneGivesItsGuestOrWhyItHasNone) {
  const auto sample = [](const char* name) {
    return must(read_file(Path(CCR_SAMPLES) / "program-v1" / name, kMiB));
  };
  EXPECT_EQ(as_text(must(channel::find_guest(sample("guest")))), "the guest");
  EXPECT_EQ(channel::find_guest(sample("failure")).error().message, "the reason");
  EXPECT_THAT(channel::check_libraries(sample("libraries"), "/bin/true").error().message,
              HasSubstr("/bin/sh has changed"));
  EXPECT_EQ(must(channel::find_guest(probe())).size(), probe().size());
}

TEST(Program, OtherKindsOfStaticProgramAreRefused) {
  Bytes elf = probe();
  const size_t note = as_text(elf).find(std::string_view("ccr\0", 4));
  elf[note + 4] = channel::kGuestVersion + 1;
  EXPECT_THAT(refusal(elf), HasSubstr("link it again"));
  elf[note] = 'x';
  EXPECT_THAT(refusal(elf), HasSubstr("not a ccr guest"));
  elf[offsetof(Elf64_Ehdr, e_type)] = ET_DYN;
  EXPECT_THAT(refusal(elf), HasSubstr("position-independent"));
}

// Its last segment has constants, and a gap lies before the one before that.
class OddProgram : public ::testing::Test {
 protected:
  OddProgram() {
    const auto& header = *reinterpret_cast<Elf64_Ehdr*>(elf_.data());
    for (Elf64_Phdr& segment :
         std::span(reinterpret_cast<Elf64_Phdr*>(&elf_[header.e_phoff]), header.e_phnum)) {
      if (segment.p_type == PT_LOAD) loads_.push_back(&segment);
    }
  }

  // A workload that has it already must keep running.
  std::string refusal_as_new() const {
    EXPECT_TRUE(inspect_program(elf_));
    const Result<channel::ProgramInfo> program = channel::inspect_new_program(elf_);
    return program ? "" : program.error().message;
  }

  Bytes elf_ = must(read_file(program_path("ccr-odd-guest"), kGiB));
  std::vector<Elf64_Phdr*> loads_;
};

TEST_F(OddProgram, IsRefusedWhereVersion1WouldGetItWrong) {
  EXPECT_EQ(refusal_as_new(), "");
  const uint64_t data_size = must(inspect_program(elf_)).data_size;
  elf_[as_text(elf_).find(std::string_view("ccr\0", 4)) + 4] = 1;
  EXPECT_LT(must(inspect_program(elf_)).data_size, data_size);
  EXPECT_THAT(refusal_as_new(), HasSubstr("-mcmodel=medium"));
  loads_.back()->p_type = PT_NULL;
  EXPECT_THAT(refusal_as_new(), HasSubstr("alignment"));
}

TEST_F(OddProgram, IsRefusedWithASegmentThatNoImageCanHold) {
  loads_.back()->p_flags |= PF_X;
  EXPECT_THAT(refusal_as_new(), HasSubstr("has code at"));
  loads_.front()->p_flags |= PF_W;
  EXPECT_THAT(refusal_as_new(), HasSubstr("would not be replicated"));
  loads_.front()->p_vaddr = kMiB;
  EXPECT_THAT(refusal_as_new(), HasSubstr("the runtime keeps its own memory"));
}

}  // namespace
}  // namespace ccr::testing
