#include "compiler/driver/shared_libraries.h"

#include <ranges>
#include <sstream>
#include <utility>

#include "compiler/embedding.h"

namespace ccr::driver {
namespace {

bool is_shared(const Path& file) {
  const std::string name = file.filename();
  return name.substr(0, name.find_last_not_of(".0123456789") + 1).ends_with(".so");
}

Path with_ending(const Path& shared, const char* ending) {
  const std::string name = shared.filename();
  return shared.parent_path() / (name.substr(0, name.rfind(".so")) + ending);
}

struct LoadedLibrary {
  Path file;
  std::string name;
  Words needs;
  bool is_ordered = false;
};

LoadedLibrary read_dynamic_section(const Path& shared) {
  LoadedLibrary library{shared, shared.filename()};
  std::istringstream words(run_quietly({"objdump", "-p", shared}).output);
  for (std::string word; words >> word;) {
    if (word == "SONAME") words >> library.name;
    if (word == "NEEDED" && words >> word) library.needs.push_back(Path(word).filename());
  }
  return library;
}

void add_after_its_needs(LoadedLibrary& library, std::vector<LoadedLibrary>& all, Libraries& order) {
  if (std::exchange(library.is_ordered, true)) return;
  for (const std::string& name : library.needs) {
    const auto needed = std::ranges::find(all, name, &LoadedLibrary::name);
    if (needed != all.end()) add_after_its_needs(*needed, all, order);
  }
  order.push_back(library.file);
}

// The loader begins with the last.
Libraries in_order_of_construction(const Libraries& libraries) {
  std::vector<LoadedLibrary> all;
  for (const Path& shared : libraries | std::views::reverse) all.push_back(read_dynamic_section(shared));
  Libraries order;
  for (LoadedLibrary& library : all) add_after_its_needs(library, all, order);
  return order;
}

std::string as_pattern(std::string path) {
  const auto may_be_syntax = [](unsigned char letter) {
    return std::isalnum(letter) == 0 && letter != '/' && letter != '.';
  };
  std::ranges::replace_if(path, may_be_syntax, '?');
  return path;
}

}  // namespace

std::string substitute(const Substitutes& substitutes, const std::string& file) {
  const auto found = substitutes.find(file);
  return found == substitutes.end() ? file : found->second;
}

// The linker is asked, since it also searches LIBRARY_PATH and folders of its own. It first names what it
// found.
std::optional<Path> find_shared(const Toolchain& tools, const Argument& library, const Arguments& arguments) {
  if (!library.text.starts_with('-'))
    return is_shared(library.text) ? std::optional<Path>(library.text) : std::nullopt;
  if (!library.text.starts_with("-l")) return std::nullopt;
  Arguments search;
  std::ranges::copy_if(arguments, std::back_inserter(search), [](const Argument& argument) {
    return argument.starts_with_any_of({"-L", "--library-path=", "--sysroot"});
  });
  const TemporaryFolder folder;
  const Words trial{"-w",          "-shared", "-nostdlib",          "-fuse-ld=bfd",
                    "-Wl,--trace", "-o",      folder.path("trial"), library.text};
  const std::string trace = run_quietly(tools.compiler + spell(search) + trial).output;
  const Path found = trace.substr(0, trace.find('\n'));
  std::error_code ignored;
  return is_shared(found) && exists(found, ignored) ? std::optional(found) : std::nullopt;
}

Path archive_beside(const Path& shared) { return with_ending(shared, ".a"); }

// An archive has no version in its name. It is installed together with the plain .so file.
std::optional<std::string> why_irreplaceable(const Path& shared) {
  const std::string need = "it needs the shared library " + shared.string();
  const Path plain = with_ending(shared, ".so");
  std::error_code ignored;
  if (!exists(archive_beside(shared), ignored))
    return need + ". Build a .a file beside that, and link it again";
  if (equivalent(shared, plain, ignored)) return std::nullopt;
  return need + ", and " + archive_beside(shared).string() + " may be of another version, since " +
         plain.string() + " is no link to it";
}

bool is_of_the_distribution(const Path& shared) {
  return weakly_canonical(shared).string().starts_with("/usr/lib");
}

// Each list begins before the linker's own, and runs on into it. Destructors run from the end.
std::string ordering_script(const Libraries& libraries, const Substitutes& substitutes) {
  Words archives{"*/libc.a", "*/libgcc.a", "*/libstdc++.a"};
  for (const Path& shared : in_order_of_construction(libraries))
    archives.push_back(as_pattern(substitute(substitutes, archive_beside(shared))));
  std::ostringstream script;
  for (const char* list : {"init_array", "fini_array"}) {
    script << "SECTIONS { ." << list << ".libraries ALIGN(8) : {\nHIDDEN(__" << list << "_start = .);\n";
    for (const std::string& archive : archives) {
      script << "KEEP(\"" << archive << ":*\"(SORT_BY_INIT_PRIORITY(." << list << ".*)))\n"
             << "KEEP(\"" << archive << ":*\"(." << list << "))\n";
    }
    script << "} } INSERT BEFORE ." << list << ";\n";
  }
  return script.str();
}

// The distribution's differ from one machine to the next, and are meant to work alike.
std::string libraries_note(const Path& program, const Libraries& libraries) {
  std::ostringstream note;
  for (const Path& shared : libraries) {
    if (is_of_the_distribution(shared)) continue;
    for (const Path& file : {shared, archive_beside(shared)})
      note << compiler::fingerprint(read_text(file).value_or("")) << ' ' << absolute(file).string() << '\0';
  }
  return note.view().empty() ? "" : absolute(program).string() + '\0' + note.str();
}

}  // namespace ccr::driver
