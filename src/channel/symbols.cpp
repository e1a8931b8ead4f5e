#include "channel/symbols.h"

#include <cxxabi.h>
#include <elf.h>
#include <fmt/format.h>

#include <memory>

#include "channel/elf_reader.h"

namespace ccr::channel {
namespace {

std::string demangle(const std::string& name) {
  if (!name.starts_with("_Z")) return name;  // or a function called `f` would be a float
  const std::unique_ptr<char, decltype(&std::free)> text(
      abi::__cxa_demangle(name.c_str(), nullptr, nullptr, nullptr), std::free);
  return text ? text.get() : name;
}

}  // namespace

Symbols::Symbols(ByteView elf) {
  const auto header = Reader(elf).fixed<Elf64_Ehdr>();
  const auto section = [&](uint64_t index) {
    return reader_at(elf, header.e_shoff + index * sizeof(Elf64_Shdr), sizeof(Elf64_Shdr))
        .fixed<Elf64_Shdr>();
  };
  const auto contents = [&](const Elf64_Shdr& part) { return reader_at(elf, part.sh_offset, part.sh_size); };
  uint64_t index = 0;
  while (index < header.e_shnum && section(index).sh_type != SHT_SYMTAB) ++index;
  if (index == header.e_shnum) return;

  const std::string_view names = as_text(contents(section(section(index).sh_link)).rest());
  for (Reader table = contents(section(index)); table.remaining() > 0;) {
    const auto symbol = table.fixed<Elf64_Sym>();
    if (ELF64_ST_TYPE(symbol.st_info) != STT_FUNC || symbol.st_name >= names.size()) continue;
    const std::string_view name =
        names.substr(symbol.st_name, names.find('\0', symbol.st_name) - symbol.st_name);
    // Of a function's aliases, the shortest is the one in the manual.
    Function& function = functions_[symbol.st_value];
    if (function.name.empty() || name.size() < function.name.size())
      function = {symbol.st_size, std::string(name)};
  }
}

std::string Symbols::name_at(uint64_t address) const {
  if (auto found = functions_.upper_bound(address); found != functions_.begin()) {
    const auto& [start, function] = *--found;
    if (address - start < function.size) return demangle(function.name);
  }
  return fmt::format("{:#x}", address);
}

}  // namespace ccr::channel
