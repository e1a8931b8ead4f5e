#include "compiler/driver/shared_libraries.h"

#include <fstream>
#include <sstream>

#include "compiler/driver/static_link.h"

namespace ccr::driver {
namespace {

using Kind = Argument::Kind;

bool is_shared(const Path& file) {
  std::error_code ignored;
  return is_named_as_shared(file) && exists(file, ignored);
}

Path with_ending(const Path& shared, const char* ending) {
  const std::string name = shared.filename();
  return shared.parent_path() / (name.substr(0, name.rfind(".so")) + ending);
}

bool is_of_the_distribution(const Path& file) {
  std::error_code ignored;
  return weakly_canonical(file, ignored).string().starts_with("/usr/lib");
}

bool is_of_the_toolchain(const Argument& argument) {
  return argument.is_any_of({"-lc", "-lm", "-ldl", "-lpthread", "-lrt", "-lstdc++", "-lgcc_s"});
}

// The linker is asked, since it also searches LIBRARY_PATH and folders of its own. It first names what it
// found, and if that is a script, then what the script names.
std::vector<Path> trace_library(const Toolchain& tools, const Argument& library, const Arguments& arguments) {
  if (library.text.starts_with('-') ? !library.text.starts_with("-l") : !is_shared(library.text)) return {};
  Arguments search;
  std::ranges::copy_if(arguments, std::back_inserter(search), [](const Argument& argument) {
    return argument.starts_with_any_of({"-L", "--library-path=", "--sysroot"});
  });
  const TemporaryFolder folder;
  const Words trial{"-w",          "-shared", "-nostdlib",          "-fuse-ld=bfd",
                    "-Wl,--trace", "-o",      folder.path("trial"), library.text};
  std::istringstream lines(run_quietly(tools.compiler + spell(search) + trial).output);
  std::vector<Path> files;
  for (std::string line; std::getline(lines, line);) files.emplace_back(line);
  return files;
}

Library read_library(const std::vector<Path>& trace) {
  const Path archive = with_ending(trace.front(), ".a");
  std::error_code ignored;
  Library library{.shared = trace.front(),
                  .archive = archive,
                  .archived_at = last_write_time(archive, ignored),
                  .is_own = !is_of_the_distribution(trace.front()) || !is_of_the_distribution(archive),
                  .of_archive = read_archive(archive),
                  .linked = archive};
  std::string magic;
  std::getline(std::ifstream(archive), magic);
  library.is_thin = magic == "!<thin>";
  for (const Path& file : trace) {
    if (library.module.dynamic.defined.empty() && library.module.references.empty() && is_shared(file))
      library.module = read_module(file);
  }
  return library;
}

// A name to which --defsym, a script or the folding of equal code has given another meaning in the .so file.
// Linkers leave different traces: the address of another name, no size, a mere number, or no export.
std::optional<std::string> find_redefined(const Library& library) {
  const Symbols &shared = library.module.dynamic, &archive = library.of_archive;
  std::map<std::string, const Definition*> by_address;
  for (const auto& [name, own] : archive.defined) {
    if (own.is_inline) continue;
    if (shared.local.contains(name)) return name;
    const auto linked = shared.defined.find(name);
    if (linked == shared.defined.end() || !own.has_size || linked->second.places.size() != 1) continue;
    if (!linked->second.has_size) return name;
    const Definition& first = *by_address.emplace(*linked->second.places.begin(), &own).first->second;
    if (std::ranges::find_first_of(own.places, first.places) == own.places.end()) return name;
  }
  // The static link would fail for a name that only the .so file has, unless libc has it too.
  for (const auto& [name, linked] : shared.defined) {
    if (by_address.contains(*linked.places.begin()) && !archive.defined.contains(name) &&
        !linked.is_retired && !name.starts_with('_'))
      return name;
  }
  return std::nullopt;
}

// An archive knows nothing of the flags with which the .so file was linked.
std::optional<std::string> why_linked_otherwise(const Library& library) {
  const std::string linked = library.shared.string() + " was linked with ";
  if (library.module.has_own_start) return linked + kOwnStart;
  if (const auto name = library.is_own ? find_redefined(library) : std::nullopt)
    return linked + "--defsym, --icf or a script that changes " + *name +
           ", which its .a file lacks. Make the alias in its source";
  const Names& used = library.of_archive.used;
  const auto wrapped = std::ranges::find_if(used, [&](const std::string& name) {
    const std::string wrapper = "__wrap_" + name;
    return !used.contains(wrapper) &&
           (library.of_archive.defined.contains(wrapper) || library.module.dynamic.used.contains(wrapper));
  });
  if (wrapped == used.end()) return std::nullopt;
  return linked + "--wrap=" + *wrapped + ", which its .a file lacks. Call the wrapper by its own name";
}

}  // namespace

bool is_named_as_shared(const Path& file) {
  const std::string name = file.filename();
  return name.substr(0, name.find_last_not_of(".0123456789") + 1).ends_with(".so");
}

Libraries find_libraries(const Toolchain& tools, const Arguments& arguments) {
  Libraries libraries;
  const bool is_all_static = std::ranges::any_of(arguments, [](const Argument& one) {
    return one.kind == Kind::kOption && one.is_any_of({"-static", "--static", "-static-pie"});
  });
  std::vector<bool> wants_archives{is_all_static};  // the linker's stack of states
  for (size_t index = 0; index < arguments.size();
       index += std::max<size_t>(count_unwanted(arguments[index]), 1)) {
    const Argument& next = arguments[index];
    if (next.is_any_of({"-Bstatic", "-dn", "-non_shared", "-static"})) wants_archives.back() = true;
    if (next.is_any_of({"-Bdynamic", "-dy", "-call_shared"})) wants_archives.back() = false;
    if (next.text == "--push-state") wants_archives.push_back(wants_archives.back());
    if (next.text == "--pop-state" && wants_archives.size() > 1) wants_archives.pop_back();
    if (wants_archives.back() || is_of_the_toolchain(next)) continue;
    const std::vector<Path> trace = trace_library(tools, next, arguments);
    if (trace.empty() || !is_shared(trace.front())) continue;
    auto known = std::ranges::find_if(
        libraries, [&](const Library& one) { return equivalent(one.shared, trace.front()); });
    if (known == libraries.end()) known = libraries.insert(known, read_library(trace));
    known->places.push_back(index);
  }
  return libraries;
}

// An archive has no version in its name. It is installed together with the plain .so file.
std::optional<std::string> why_irreplaceable(const Library& library) {
  const std::string need = "it needs the shared library " + library.shared.string();
  const Path plain = with_ending(library.shared, ".so");
  std::error_code ignored;
  if (!exists(library.archive, ignored)) return need + ". Build a .a file beside that, and link it again";
  if (library.why_unusable)
    return need + ", and ccr cannot use " + library.archive.string() + ":\n" + *library.why_unusable;
  if (equivalent(library.shared, plain, ignored)) return why_linked_otherwise(library);
  return need + ", and " + library.archive.string() + " may be of another version, since " + plain.string() +
         " is no link to it";
}

bool does_the_distribution_have(const Toolchain& tools, const std::string& module_name) {
  const std::string answer = run_quietly(tools.compiler + Words{"-print-file-name=" + module_name}).output;
  return is_of_the_distribution(answer.substr(0, answer.find('\n')));
}

}  // namespace ccr::driver
