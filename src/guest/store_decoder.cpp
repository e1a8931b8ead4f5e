#include "guest/store_decoder.h"

#include <cstring>

namespace ccr::guest {
namespace {

// In the order in which instructions number them.
constexpr int kRegisters[16] = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
                                REG_R8,  REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15};

enum Rex : uint8_t { kRexBase = 1, kRexIndex = 2, kRexRegister = 4, kRexWide = 8 };
enum class Source : uint8_t { kRegister, kImmediate, kVector };

struct Form {
  Source source;
  uint8_t size;
  bool aligned = false;
};

class Decoder {
 public:
  explicit Decoder(const mcontext_t& context) : context_(context), next_(context.gregs[REG_RIP]) {}

  std::optional<DecodedStore> decode() {
    const std::optional<Form> form = read_opcode();
    if (!form) return std::nullopt;
    const auto operands = take<uint8_t>();  // ModRM
    const int mode = operands >> 6, source = operands >> 3 & 7, base = operands & 7;
    // With an immediate, the source field is part of the opcode.
    if (mode == 3 || (form->source == Source::kImmediate && source != 0)) return std::nullopt;

    const bool follows_rip = mode == 0 && base == 5;
    DecodedStore store{.address = follows_rip ? take<int32_t>() : read_address(mode, base),
                       .size = form->size};
    if (form->source == Source::kVector) {
      std::memcpy(store.bytes, &context_.fpregs->_xmm[extend(source, kRexRegister)], sizeof store.bytes);
    } else {
      const uint64_t value =
          form->source == Source::kImmediate ? read_immediate(form->size) : source_value(source, form->size);
      std::memcpy(store.bytes, &value, sizeof value);
    }
    store.next_instruction = next_;
    if (follows_rip) store.address += next_;
    if (form->aligned && store.address % store.size != 0) return std::nullopt;
    return store;
  }

 private:
  template <typename T>
  T peek() const {
    T value;
    std::memcpy(&value, reinterpret_cast<const void*>(next_), sizeof value);
    return value;
  }
  // A signed T is sign-extended.
  template <typename T>
  uint64_t take() {
    const T value = peek<T>();
    next_ += sizeof value;
    return static_cast<uint64_t>(value);
  }
  uint64_t extend(uint64_t field, Rex bit) const { return (rex_ & bit) != 0 ? field + 8 : field; }
  uint64_t value_of(uint64_t number) const { return context_.gregs[kRegisters[number]]; }

  // Any other prefix, such as a segment or a lock, is taken for an unknown opcode.
  std::optional<Form> read_opcode() {
    const auto first = peek<uint8_t>();
    const uint64_t prefix = first == 0x66 || first == 0xf2 || first == 0xf3 ? take<uint8_t>() : 0;
    if (peek<uint8_t>() >> 4 == 4) rex_ = take<uint8_t>();
    const uint64_t opcode = take<uint8_t>();
    if (opcode == 0x0f) return vector_form(prefix << 8 | take<uint8_t>());
    if (prefix != 0 && prefix != 0x66) return std::nullopt;
    const uint8_t word_size = (rex_ & kRexWide) != 0 ? 8 : prefix == 0x66 ? 2 : 4;
    const uint8_t size = (opcode & 1) != 0 ? word_size : 1;
    if (opcode == 0x88 || opcode == 0x89) return Form{Source::kRegister, size};
    if (opcode == 0xc6 || opcode == 0xc7) return Form{Source::kImmediate, size};
    return std::nullopt;
  }

  std::optional<Form> vector_form(uint64_t prefix_and_opcode) const {
    switch (prefix_and_opcode) {
      case 0x0011:  // movups
      case 0x6611:  // movupd
      case 0xf37f:  // movdqu
        return Form{Source::kVector, 16};
      case 0x0029:  // movaps
      case 0x6629:  // movapd
      case 0x667f:  // movdqa
        return Form{Source::kVector, 16, true};
      case 0xf211:  // movsd
      case 0x66d6:  // movq
        return Form{Source::kVector, 8};
      case 0xf311:  // movss
        return Form{Source::kVector, 4};
      default:
        return std::nullopt;
    }
  }

  uint64_t read_address(int mode, uint64_t base) {
    uint64_t address = 0;
    if (base == 4) {
      const uint64_t scaled = take<uint8_t>();  // SIB
      const uint64_t index = extend(scaled >> 3 & 7, kRexIndex);
      if (index != 4) address = value_of(index) << (scaled >> 6);
      base = scaled & 7;
      if (mode == 0 && base == 5) return address + take<int32_t>();
    }
    address += value_of(extend(base, kRexBase));
    return address + (mode == 0 ? 0 : mode == 1 ? take<int8_t>() : take<int32_t>());
  }

  uint64_t read_immediate(size_t size) {
    return size == 1 ? take<int8_t>() : size == 2 ? take<int16_t>() : take<int32_t>();
  }

  uint64_t source_value(uint64_t field, size_t size) const {
    const bool is_high_byte = size == 1 && rex_ == 0 && field >= 4;  // ah, ch, dh or bh
    return is_high_byte ? value_of(field - 4) >> 8 : value_of(extend(field, kRexRegister));
  }

  const mcontext_t& context_;
  uintptr_t next_;
  uint64_t rex_ = 0;
};

}  // namespace

std::optional<DecodedStore> decode_store(const mcontext_t& context) { return Decoder(context).decode(); }

}  // namespace ccr::guest
