#include "compiler/driver/private_names.h"

#include <set>
#include <sstream>

namespace ccr::driver {
namespace {

using Names = std::set<std::string>;

struct Symbols {
  Names defined;
  Names used;
};

// Of local symbols it takes only the names of section groups, by which the linker drops duplicates.
Symbols read_symbols(const Words& file) {
  Symbols symbols;
  std::istringstream lines(run_quietly(Words{"nm", "--portability"} + file).output);
  for (std::string line; std::getline(lines, line);) {
    std::string name, type;
    std::istringstream(line) >> name >> type;
    if (type.size() != 1 || line.ends_with(':')) continue;
    name = name.substr(0, name.find('@'));
    if (type.find_first_of("Uvw") == 0) symbols.used.insert(name);
    if (type.find_first_of("BCDGRSTVWinu") == 0) symbols.defined.insert(name);
  }
  return symbols;
}

struct Library {
  Path archive;
  Symbols of_archive;
  Symbols of_shared;
};

// libssl.a, for one, calls parts of libcrypto.a of which libssl.so has copies.
Names borrowed_by_archives(const std::vector<Library>& libraries) {
  Names borrowed;
  for (const Library& library : libraries) {
    for (const std::string& name : library.of_archive.used) {
      if (!library.of_archive.defined.contains(name) && !library.of_shared.used.contains(name))
        borrowed.insert(name);
    }
  }
  return borrowed;
}

}  // namespace

PrivateArchives keep_names_private(const Libraries& libraries, const TemporaryFolder& folder) {
  std::vector<Library> all;
  for (const Path& shared : libraries) {
    const Path archive = archive_beside(shared);
    all.push_back({archive, read_symbols({archive}), read_symbols({"--dynamic", shared})});
  }
  const Names borrowed = borrowed_by_archives(all);

  PrivateArchives archives;
  for (const Library& library : all) {
    const std::string suffix = std::to_string(archives.copies.size());
    std::ostringstream renames;
    for (const std::string& name : library.of_archive.defined) {
      if (!library.of_shared.defined.contains(name) && !borrowed.contains(name))
        renames << name << ' ' << name << ".private." << suffix << '\n';
    }
    if (renames.view().empty()) continue;
    const std::string copy = folder.path(suffix + "-" + library.archive.filename().string());
    const Words command{"objcopy", "--redefine-syms", folder.write("renames", renames.view())};
    if (run_quietly(command + Words{library.archive, copy}).status == 0)
      archives.copies.emplace(library.archive, copy);
    else
      archives.is_complete = false;
  }
  return archives;
}

}  // namespace ccr::driver
