#include "compiler/driver/exports.h"

#include <sstream>

#include "compiler/embedding.h"

namespace ccr::driver {

std::string list_of_exports(const DynamicProgram& program) {
  std::ostringstream list;
  list << "{ main;\n";  // it may not be empty
  for (const Library* library : program.loaded()) {
    if (!library->is_own) continue;
    for (const auto& [name, definition] : library->module.dynamic.defined) list << std::quoted(name) << ";\n";
  }
  return list.str() + "};\n";
}

// The distribution's libraries call it only for modules. Weak references take no more of them than is linked.
std::string table_of_exports(const DynamicProgram& program) {
  auto exports = program.module().dynamic.defined;
  bool is_wanted = program.module().dynamic.used.contains("dlsym");
  for (const Library* library : program.loaded()) {
    exports.insert(library->module.dynamic.defined.begin(), library->module.dynamic.defined.end());
    is_wanted |= library->is_own && library->module.dynamic.used.contains("dlsym");
  }
  if (!is_wanted) return "";
  std::ostringstream text;
  text << ".section .data.rel.ro; .balign 8; .globl " CCR_EXPORTS_SYMBOL "; " CCR_EXPORTS_SYMBOL ":\n";
  for (const auto& [name, definition] : exports) {
    if (definition.is_thread_local) continue;
    text << ".weak " << std::quoted(name) << "; .quad 1f, " << std::quoted(name) << '\n'
         << ".pushsection .rodata; 1: .asciz " << std::quoted(name) << "; .popsection\n";
  }
  return text.str() + ".quad 0, 0\n";
}

}  // namespace ccr::driver
