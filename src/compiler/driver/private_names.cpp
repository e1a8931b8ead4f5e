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

// The libraries share one copy of such a weak function or variable, and the program has another.
Names hidden_by_program(const Libraries& libraries, const DynamicProgram& program) {
  Names hidden;
  for (const Library& library : libraries) {
    for (const auto& [name, definition] : library.of_archive.defined) {
      if (definition.is_weak && library.module.dynamic.defined.contains(name) && program.defines(name) &&
          !program.module().dynamic.defined.contains(name))
        hidden.insert(name);
    }
  }
  return hidden;
}

std::string copy_of(const Library& library, const TemporaryFolder& folder) {
  return folder.path(std::to_string(library.places.front()) + "-" + library.archive.filename().string());
}

// The commands write the library's copy.
void rewrite(Library& library, const std::vector<Words>& commands, const TemporaryFolder& folder) {
  for (const Words& command : commands) {
    if (library.why_unusable) return;
    if (const Outcome outcome = run_quietly(command); outcome.status != 0)
      library.why_unusable = outcome.output;
  }
  library.linked = copy_of(library, folder);
}

// As the link of its .so file did, this optimises the library by itself.
void compile(const Toolchain& tools, Library& library, const TemporaryFolder& folder) {
  const std::string copy = copy_of(library, folder), object = copy + ".o";
  Words link{"-r",   "-nostdlib",           "-flto",    "-fPIC",        "-fuse-ld=bfd", "-o",
             object, "-Wl,--whole-archive", "-Xlinker", library.archive};
  if (tools.is_gcc) link.emplace_back("-flinker-output=nolto-rel");
  // The other compiler's objects may have both machine code and its own.
  rewrite(library,
          {tools.compiler + tools.pass + link,
           {"objcopy", "--remove-section=.gnu.lto_*", object},
           {"ar", "qcs", copy, object}},
          folder);
  library.of_archive = read_archive(copy);
}

void gather_members(Library& library, const TemporaryFolder& folder) {
  std::istringstream lines(run_quietly({"ar", "t", absolute(library.archive)}).output);
  Words members;
  for (std::string line; std::getline(lines, line);) members.push_back(line);
  rewrite(library,
          {{"ar", "qcs", copy_of(library, folder), "@" + folder.write("members", join_words(members))}},
          folder);
}

}  // namespace

void make_archives_ordinary(const Toolchain& tools, Libraries& libraries, const TemporaryFolder& folder) {
  for (Library& library : libraries) {
    if (library.of_archive.are_of_lto) {
      compile(tools, library, folder);
    } else if (library.is_thin) {
      gather_members(library, folder);
    }
  }
}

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
    if (endings.empty()) continue;
    std::ostringstream renames;
    for (const auto& [name, ending] : endings) renames << name << ' ' << name << ending << '\n';
    rewrite(library,
            {{"objcopy", "--redefine-syms", folder.write("renames", renames.view()), library.linked,
              copy_of(library, folder)}},
            folder);
    for (const auto& [name, ending] : endings) library.of_archive.defined.erase(name);
  }
}

}  // namespace ccr::driver
