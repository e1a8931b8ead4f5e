#include "compiler/driver/private_names.h"

#include <sstream>

namespace ccr::driver {
namespace {

// libssl.a, for one, calls parts of libcrypto.a of which libssl.so has copies.
Names borrowed_by_archives(const Libraries& libraries) {
  Names borrowed;
  for (const Library& library : libraries) {
    for (const std::string& name : library.of_archive.used) {
      if (!library.of_archive.defined.contains(name) && !library.module.dynamic.used.contains(name))
        borrowed.insert(name);
    }
  }
  return borrowed;
}

// So is an export that another module's hides, unless the library calls that one. By -Bsymbolic it does not.
bool is_private(const std::string& name, const Module& library, const DynamicProgram& program) {
  const auto exported = library.dynamic.defined.find(name);
  if (exported == library.dynamic.defined.end()) return true;
  const auto is_hidden = [&](const std::string& version) {
    const Module* first = program.first_exporter(name, version);
    return first != nullptr && first != &library;
  };
  return !library.references.contains(name) && std::ranges::all_of(exported->second.versions, is_hidden);
}

}  // namespace

void keep_names_private(Libraries& libraries, const DynamicProgram& program, const TemporaryFolder& folder) {
  const Names borrowed = borrowed_by_archives(libraries);
  for (Library& library : libraries) {
    const std::string suffix = std::to_string(library.places.front());
    Words names;
    std::ostringstream renames;
    for (const auto& [name, definition] : library.of_archive.defined) {
      if (borrowed.contains(name) || !is_private(name, library.module, program)) continue;
      names.push_back(name);
      renames << name << ' ' << name << ".private." << suffix << '\n';
    }
    if (names.empty() || library.is_opaque) continue;
    const std::string copy = folder.path(suffix + "-" + library.archive.filename().string());
    const Words command{"objcopy", "--redefine-syms", folder.write("renames", renames.view())};
    library.is_opaque = run_quietly(command + Words{library.archive, copy}).status != 0;
    if (library.is_opaque) continue;
    library.linked = copy;
    for (const std::string& name : names) library.of_archive.defined.erase(name);
  }
}

}  // namespace ccr::driver
