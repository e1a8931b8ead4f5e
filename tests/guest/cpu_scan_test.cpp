#include "channel/cpu_scan.h"

#include <gmock/gmock.h>

#include "channel/cpu_names.h"

namespace ccr::channel {
namespace {

// The assembler encodes them, so the table is checked against a second source.
#define CODE_OF(instructions)                                                                    \
  [] {                                                                                           \
    const uint8_t* first = nullptr;                                                              \
    const uint8_t* end = nullptr;                                                                \
    asm("lea 1f(%%rip), %0; lea 2f(%%rip), %1; jmp 2f; .intel_syntax noprefix; 1: " instructions \
        "; .att_syntax; 2:"                                                                      \
        : "=r"(first), "=r"(end));                                                               \
    return ByteView(first, end);                                                                 \
  }()

void expect_use_of(std::string_view feature, std::initializer_list<ByteView> samples) {
  const uint64_t bit = cpu_feature_named(feature);
  const ByteView plain =
      CODE_OF("vpshufb zmm0, zmm1, zmm2; mulx rax, rbx, rcx; pshufb xmm0, xmm1; cmpxchg16b [rdi]");
  EXPECT_NE(features_absent_from(plain) & bit, 0) << feature;
  for (const ByteView& code : samples)
    EXPECT_EQ(features_absent_from(code) & bit, 0) << feature << ", sample " << &code - samples.begin();
}

TEST(CpuScan, FindsTheCryptographicInstructionsInEachEncoding) {
  expect_use_of("aes", {CODE_OF("aesimc xmm9, xmm1"), CODE_OF("aesdeclast xmm0, [r9]"),
                        CODE_OF("vaesenc xmm9, xmm10, xmm11"), CODE_OF("vaesdec zmm30, zmm1, zmm2"),
                        CODE_OF("aeskeygenassist xmm0, xmm1, 1"), CODE_OF("vaeskeygenassist xmm0, xmm1, 1")});
  expect_use_of("pclmul", {CODE_OF("pclmulqdq xmm0, xmm1, 0"), CODE_OF("vpclmulqdq xmm0, xmm1, xmm2, 0")});
  expect_use_of("vpclmulqdq",
                {CODE_OF("vpclmulqdq ymm0, ymm1, ymm2, 0"), CODE_OF("vpclmulqdq zmm0, zmm1, zmm2, 0")});
  expect_use_of("sha", {CODE_OF("sha1nexte xmm1, xmm2"), CODE_OF("sha256msg2 xmm1, xmm2"),
                        CODE_OF("sha1rnds4 xmm1, xmm2, 0")});
  expect_use_of("gfni", {CODE_OF("gf2p8mulb xmm0, xmm1"), CODE_OF("vgf2p8affineqb ymm0, ymm1, ymm2, 0"),
                         CODE_OF("vgf2p8affineinvqb zmm0, zmm1, zmm2, 0")});
  expect_use_of("rdrand", {CODE_OF("rdrand ax"), CODE_OF("rdrand r15")});
  expect_use_of("rdseed", {CODE_OF("rdseed eax"), CODE_OF("rdseed rdi")});
}

TEST(CpuScan, FindsTheArithmeticInstructions) {
  expect_use_of("adx", {CODE_OF("adcx rax, r9"), CODE_OF("adox eax, [rdi]")});
  expect_use_of("fma4",
                {CODE_OF("vfmaddsubps xmm0, xmm1, xmm2, xmm3"), CODE_OF("vfmaddsd xmm0, xmm1, xmm2, xmm3"),
                 CODE_OF("vfnmsubsd xmm0, xmm1, xmm2, xmm3")});
  expect_use_of("avx512ifma",
                {CODE_OF("vpmadd52luq zmm0, zmm1, zmm2"), CODE_OF("vpmadd52huq zmm0, zmm1, zmm2")});
  expect_use_of("avx512vnni", {CODE_OF("vpdpbusd zmm0, zmm1, zmm2"), CODE_OF("vpdpwssds zmm0, zmm1, zmm2")});
  expect_use_of("avx512vbmi",
                {CODE_OF("vpermb ymm0, ymm1, ymm2"), CODE_OF("vpermi2b zmm0, zmm1, zmm2"),
                 CODE_OF("vpermt2b zmm0, zmm1, zmm2"), CODE_OF("vpmultishiftqb zmm0, zmm1, zmm2")});
  expect_use_of("avx512vbmi2",
                {CODE_OF("vpcompressb zmm0, zmm1"), CODE_OF("vpexpandw zmm0, zmm1"),
                 CODE_OF("vpshldw zmm0, zmm1, zmm2, 1"), CODE_OF("vpshrdvq zmm0, zmm1, zmm2")});
}

}  // namespace
}  // namespace ccr::channel
