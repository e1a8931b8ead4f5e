#include "channel/cpu_scan.h"

#include <array>

#include "channel/cpu_names.h"

namespace ccr::channel {
namespace {

// Each is indexed by the opcode that follows 0F 38 or 0F 3A in that encoding, and the last by the ModRM of
// 0F C7.
enum Table : uint8_t { kPlain38, kPlain3A, kVex38, kVex3A, kEvex38, kEvex3A, kGroup9, kTables };

struct Opcodes {
  std::string_view feature;
  std::initializer_list<Table> tables;
  uint8_t first;
  uint8_t last;
};

const std::initializer_list<Opcodes> kOpcodes{
    {"aes", {kPlain38, kVex38, kEvex38}, 0xdb, 0xdf},
    {"aes", {kPlain3A, kVex3A}, 0xdf, 0xdf},
    {"pclmul", {kPlain3A, kVex3A, kEvex3A}, 0x44, 0x44},
    {"vpclmulqdq", {kVex3A, kEvex3A}, 0x44, 0x44},
    {"sha", {kPlain38}, 0xc8, 0xcd},
    {"sha", {kPlain3A}, 0xcc, 0xcc},
    {"adx", {kPlain38}, 0xf6, 0xf6},
    {"gfni", {kPlain38, kVex38, kEvex38}, 0xcf, 0xcf},
    {"gfni", {kPlain3A, kVex3A, kEvex3A}, 0xce, 0xcf},
    {"rdrand", {kGroup9}, 0xf0, 0xf7},
    {"rdseed", {kGroup9}, 0xf8, 0xff},
    {"fma4", {kVex3A}, 0x5c, 0x5f},
    {"fma4", {kVex3A}, 0x68, 0x6f},
    {"fma4", {kVex3A}, 0x78, 0x7f},
    {"avx512ifma", {kEvex38}, 0xb4, 0xb5},
    {"avx512vnni", {kEvex38}, 0x50, 0x53},
    {"avx512vbmi", {kEvex38}, 0x75, 0x75},
    {"avx512vbmi", {kEvex38}, 0x7d, 0x7d},
    {"avx512vbmi", {kEvex38}, 0x83, 0x83},
    {"avx512vbmi", {kEvex38}, 0x8d, 0x8d},
    {"avx512vbmi2", {kEvex38}, 0x62, 0x63},
    {"avx512vbmi2", {kEvex38, kEvex3A}, 0x70, 0x73},
};

}  // namespace

uint64_t features_absent_from(ByteView code) {
  std::array<std::array<bool, 256>, kTables> seen{};
  const auto note = [&](Table for_38, int map, uint8_t opcode) {
    if (map == 2 || map == 3) seen[for_38 + map - 2][opcode] = true;
  };
  for (; !code.empty(); code = code.subspan(1)) {
    const auto at = [&](size_t offset) -> uint8_t { return offset < code.size() ? code[offset] : 0; };
    const bool implies_66 = (at(2) & 3) == 1;  // as each of those VEX and EVEX instructions does
    if (at(0) == 0x0f && at(1) == 0xc7) seen[kGroup9][at(2)] = true;
    if (at(0) == 0x0f && at(1) == 0x38) seen[kPlain38][at(2)] = true;
    if (at(0) == 0x0f && at(1) == 0x3a) seen[kPlain3A][at(2)] = true;
    if (at(0) == 0xc4 && implies_66) note(kVex38, at(1) & 31, at(3));
    if (at(0) == 0x62 && implies_66) note(kEvex38, at(1) & 7, at(4));
  }
  uint64_t known = 0;
  uint64_t found = 0;
  for (const auto& [feature, tables, first, last] : kOpcodes) {
    const uint64_t bit = cpu_feature_named(feature);
    known |= bit;
    for (const Table table : tables) {
      if (std::count(seen[table].begin() + first, seen[table].begin() + last + 1, true) > 0) found |= bit;
    }
  }
  return known & ~found;
}

}  // namespace ccr::channel
