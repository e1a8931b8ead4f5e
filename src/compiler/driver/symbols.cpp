#include "compiler/driver/symbols.h"

#include <algorithm>
#include <array>
#include <sstream>

namespace ccr::driver {
namespace {

std::pair<std::string, std::string> split_version(const std::string& symbol) {
  const size_t at = symbol.find('@');
  const std::string version = at == std::string::npos ? "" : symbol.substr(symbol.rfind('@') + 1);
  return {symbol.substr(0, at), version == "Base" ? "" : version};
}

bool is_writable(const std::string& section) {
  return std::ranges::any_of(std::array{".bss", ".data", ".tbss", ".tdata"},
                             [&](const char* kind) { return section.starts_with(kind); }) &&
         !section.starts_with(".data.rel.ro");
}

// Only that format of nm's has both the binding and the type.
Symbols list_symbols(const Words& file) {
  Symbols symbols;
  std::istringstream lines(run_quietly(Words{"nm", "--format=sysv"} + file).output);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream row(line);
    Words fields;
    for (std::string field; std::getline(row, field, '|');)
      std::istringstream(field) >> fields.emplace_back();
    if (fields.size() < 4 || fields[2].size() != 1) continue;
    const auto [name, version] = split_version(fields[0]);
    const auto is_any_of = [&](std::string_view letters) { return letters.find(fields[2]) != letters.npos; };
    if (is_writable(fields.back())) symbols.variables.insert(name);
    if (is_any_of("Uvw")) {
      symbols.used.insert(name);
      if (!is_any_of("U")) symbols.used_weakly.insert(name);
    } else if (is_any_of("BCDGRSTVWinu")) {
      Definition& definition = symbols.defined[name];
      definition.is_weak &= is_any_of("VWnu");
      definition.may_be_inline &= definition.is_weak && fields.back() != ".text";
      definition.is_thread_local = fields[3] == "TLS";
      definition.versions.insert(version);
      symbols.are_of_lto |= fields[3].empty();  // a compiler's plugin gives no type
      definition.address = fields[1];
    } else {
      symbols.local.insert(name);
    }
  }
  return symbols;
}

}  // namespace

Symbols read_symbols(const Path& file) { return list_symbols({absolute(file)}); }

Module read_module(const Path& file) {
  Module module{file.filename(), {}, list_symbols({"--dynamic", absolute(file)}), {}};
  Names copies;
  std::istringstream lines(run_quietly({"objdump", "-p", "-R", absolute(file)}).output);
  for (std::string line; std::getline(lines, line);) {
    std::string first, second, third;
    std::istringstream(line) >> first >> second >> third;
    if (first == "SONAME" || first == "NEEDED") {
      const std::string name =
          Path(line.substr(line.find(second, line.find(first) + first.size()))).filename();
      (first == "SONAME" ? module.name : module.needs.emplace_back()) = name;
    } else if (first == "INIT_ARRAYSZ" || first == "FINI_ARRAYSZ") {
      module.has_constructors |= std::stoull(second, nullptr, 16) > sizeof(void*);  // the compiler adds one
    } else if (second.starts_with("R_X86_64_")) {
      module.references.insert(split_version(third.substr(0, third.find_first_of("+-"))));
      if (second == "R_X86_64_COPY") copies.insert(first);
    }
  }
  for (const auto& [name, definition] : std::map(module.dynamic.defined)) {
    if (!copies.contains(definition.address))
      continue;  // by its address, since a variable may have several names
    module.references.emplace(name, *definition.versions.begin());
    module.dynamic.defined.erase(name);
  }
  return module;
}

}  // namespace ccr::driver
