// Works out what a faulting x86-64 instruction would have stored, if it is a simple move to memory: one that
// changes no register and no flag. A pure function, called from the fault handler.
#pragma once

#include <ucontext.h>

#include <cstdint>
#include <optional>

namespace ccr::guest {

struct DecodedStore {
  uintptr_t address;
  uintptr_t next_instruction;
  uint8_t size;
  uint8_t bytes[16];
};

// Decodes the instruction at the context's RIP, and reads no byte past its end.
std::optional<DecodedStore> decode_store(const mcontext_t& context);

}  // namespace ccr::guest
