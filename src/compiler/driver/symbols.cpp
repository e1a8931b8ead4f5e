#include "compiler/driver/symbols.h"

#include <sstream>

namespace ccr::driver {
namespace {

std::pair<std::string, std::string> split_version(const std::string& symbol) {
  const size_t at = symbol.find('@');
  const std::string version = at == std::string::npos ? "" : symbol.substr(symbol.rfind('@') + 1);
  return {symbol.substr(0, at), version == "Base" ? "" : version};
}

// The compiler puts each inline function or variable into a group of sections, of which a link keeps one.
struct Groups {
  Names signatures;
  Names sections;
  bool has_bitcode = false;
};

Groups read_groups(const Path& file) {
  Groups groups;
  std::istringstream lines(run_quietly({"env", "LC_ALL=C", "readelf", "-gW", absolute(file)}).output);
  for (std::string line; std::getline(lines, line);) {
    const size_t open = line.rfind('['), close = line.rfind(']');
    groups.has_bitcode |= line.starts_with("readelf:") && line.find("LLVM bitcode") != std::string::npos;
    if (open == std::string::npos || close == std::string::npos) continue;
    if (line.starts_with("COMDAT")) groups.signatures.insert(line.substr(open + 1, close - open - 1));
    if (std::string section; line.starts_with(' ') && std::istringstream(line.substr(close + 1)) >> section)
      groups.sections.insert(section);
  }
  groups.sections.erase(".text");  // by -fno-unique-section-names, which leaves no way to tell
  return groups;
}

// Only that format of nm's has both the binding and the type.
Symbols list_symbols(const Words& file, const Names& grouped_sections = {}) {
  Symbols symbols;
  std::istringstream lines(run_quietly(Words{"env", "LC_ALL=C", "nm", "--format=sysv"} + file).output);
  size_t member = 0;
  for (std::string line; std::getline(lines, line);) {
    member += line.starts_with("Name ") ? 1 : 0;  // each has a table of its own
    std::istringstream row(line);
    Words fields;
    for (std::string field; std::getline(row, field, '|');)
      std::istringstream(field) >> fields.emplace_back();
    if (fields.size() < 4 || fields[2].size() != 1) continue;
    const auto [name, version] = split_version(fields[0]);
    const auto is_any_of = [&](std::string_view letters) { return letters.find(fields[2]) != letters.npos; };
    if (is_any_of("Uvw")) {
      symbols.used.insert(name);
      if (!is_any_of("U")) symbols.used_weakly.insert(name);
    } else if (is_any_of("BCDGRSTVWinu")) {
      Definition& definition = symbols.defined[name];
      definition.is_weak &= is_any_of("VWnu");
      definition.is_inline &= definition.is_weak && grouped_sections.contains(fields.back());
      definition.is_thread_local = fields[3] == "TLS";
      definition.versions.insert(version);
      definition.is_retired &= !version.empty() && fields[0].find("@@") == std::string::npos;
      symbols.are_of_lto |= fields[3].empty();  // a compiler's plugin gives no type
      definition.address = fields[1];
      definition.places.insert(std::to_string(member) + ' ' + fields.back() + ' ' + fields[1]);
      definition.has_size |= fields.size() > 4 && !fields[4].empty();
    } else {
      symbols.local.insert(name);
    }
  }
  return symbols;
}

}  // namespace

Symbols read_symbols(const Path& file) { return list_symbols({absolute(file)}); }

Symbols read_archive(const Path& file) {
  const Groups groups = read_groups(file);
  Symbols symbols = list_symbols({absolute(file)}, groups.sections);
  for (const std::string& name : groups.signatures) symbols.defined[name];
  symbols.are_of_lto |= groups.has_bitcode;  // which nm reads only with a plugin that is new enough
  return symbols;
}

Module read_module(const Path& file) {
  Module module{file.filename(), {}, list_symbols({"--dynamic", absolute(file)}), {}};
  Names copies;
  Names starts;  // the addresses of INIT and FINI, but for those at which the usual sections begin
  std::istringstream lines(run_quietly({"objdump", "-p", "-h", "-R", absolute(file)}).output);
  for (std::string line; std::getline(lines, line);) {
    std::string first, second, third, fourth;
    std::istringstream(line) >> first >> second >> third >> fourth;
    if (first == "SONAME" || first == "NEEDED") {
      const std::string name =
          Path(line.substr(line.find(second, line.find(first) + first.size()))).filename();
      (first == "SONAME" ? module.name : module.needs.emplace_back()) = name;
    } else if (first == "INIT_ARRAYSZ" || first == "FINI_ARRAYSZ") {
      module.has_constructors |= std::stoull(second, nullptr, 16) > sizeof(void*);  // the compiler adds one
    } else if (first == "INIT" || first == "FINI") {
      starts.insert(second);
    } else if (second == ".init" || second == ".fini") {
      starts.erase("0x" + fourth);
    } else if (second.starts_with("R_X86_64_")) {
      module.references.insert(split_version(third.substr(0, third.find_first_of("+-"))));
      if (second == "R_X86_64_COPY") copies.insert(first);
    }
  }
  module.has_own_start = !starts.empty();
  for (const auto& [name, definition] : std::map(module.dynamic.defined)) {
    if (!copies.contains(definition.address))
      continue;  // by its address, since a variable may have several names
    module.references.emplace(name, *definition.versions.begin());
    module.dynamic.defined.erase(name);
  }
  return module;
}

}  // namespace ccr::driver
