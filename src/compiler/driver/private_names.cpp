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

// The libraries share one copy of such an inline function or variable, and the program has another.
Names hidden_by_program(const Libraries& libraries, const DynamicProgram& program) {
  Names hidden;
  for (const Library& library : libraries) {
    for (const auto& [name, definition] : library.of_archive.defined) {
      if (definition.may_be_inline && library.module.dynamic.defined.contains(name) &&
          program.defines(name) && !program.module().dynamic.defined.contains(name))
        hidden.insert(name);
    }
  }
  return hidden;
}

// objcopy takes no thin archive.
bool gather_members(const Path& thin, const std::string& copy, const TemporaryFolder& folder) {
  const Outcome listing = run_quietly({"ar", "t", absolute(thin)});
  std::istringstream lines(listing.output);
  Words members;
  for (std::string line; std::getline(lines, line);) members.push_back(line);
  return listing.status == 0 &&
         run_quietly({"ar", "qcs", copy, "@" + folder.write("members", join_words(members))}).status == 0;
}

}  // namespace

void keep_names_private(Libraries& libraries, const DynamicProgram& program, const TemporaryFolder& folder) {
  const Names borrowed = borrowed_by_archives(libraries), hidden = hidden_by_program(libraries, program);
  for (Library& library : libraries) {
    const std::string suffix = std::to_string(library.places.front());
    std::map<std::string, std::string> endings;  // by name
    for (const std::string& name : hidden) {
      if (library.of_archive.defined.contains(name) || library.of_archive.used.contains(name))
        endings[name] = ".of_libraries";
    }
    for (const auto& [name, definition] : library.of_archive.defined) {
      if (!borrowed.contains(name) && is_private(name, library.module, program))
        endings[name] = ".private." + suffix;
    }
    if ((endings.empty() && !library.is_thin) || library.is_opaque) continue;
    std::ostringstream renames;
    for (const auto& [name, ending] : endings) renames << name << ' ' << name << ending << '\n';
    const std::string copy = folder.path(suffix + "-" + library.archive.filename().string());
    const Words command{"objcopy", "--redefine-syms", folder.write("renames", renames.view()),
                        library.is_thin ? copy : library.archive.string(), copy};
    library.is_opaque = (library.is_thin && !gather_members(library.archive, copy, folder)) ||
                        run_quietly(command).status != 0;
    if (library.is_opaque) continue;
    library.linked = copy;
    for (const auto& [name, ending] : endings) library.of_archive.defined.erase(name);
  }
}

}  // namespace ccr::driver
