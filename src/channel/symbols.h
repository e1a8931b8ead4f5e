// The names of a guest program's functions.
#pragma once

#include <map>
#include <string>

#include "base/bytes.h"

namespace ccr::channel {

class Symbols {
 public:
  explicit Symbols(ByteView elf);  // any bytes will do; it keeps none of them

  bool empty() const { return functions_.empty(); }
  std::string name_at(uint64_t address) const;  // demangled; or the address, if no function has it

 private:
  struct Function {
    uint64_t size;
    std::string name;
  };
  std::map<uint64_t, Function> functions_;  // by address
};

}  // namespace ccr::channel
