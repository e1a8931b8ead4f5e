// What an operator does to a program with a `main`, through its primary. These block.
#pragma once

#include "host/copies.h"

namespace ccr::host {

Result<> signal_program(const CopyRef& primary, uint32_t number);
Result<Bytes> read_programs_file(const CopyRef& primary, const std::string& path);

Result<bool> has_program_ended(const CopyRef& primary);  // or halted

}  // namespace ccr::host
