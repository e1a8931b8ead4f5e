// Keeps what a program and its libraries export within the reach of dlsym, once they are linked together.
#pragma once

#include "compiler/driver/dynamic_program.h"

namespace ccr::driver {

// For the linker's --export-dynamic-symbol-list: what the program's own libraries export.
std::string list_of_exports(const DynamicProgram& program);

// For the guest: the assembly of CCR_EXPORTS_SYMBOL (compiler/embedding.h). It is empty if nothing calls
// dlsym.
std::string table_of_exports(const DynamicProgram& program);

}  // namespace ccr::driver
