#include "compiler/driver/binding_check.h"

#include <array>
#include <sstream>

namespace ccr::driver {
namespace {

constexpr std::string_view kWrapper = "__wrap_";

struct MappedName {
  std::string definer;  // a file, or ARCHIVE(MEMBER)
  Words files;          // all that define or use it
  Words fillers;        // of __start_SECTION: those that have such a section
};

std::string rest_of(std::istringstream& words) {
  std::string rest;
  std::getline(words >> std::ws, rest);
  return rest;
}

// An input section is "NAME ADDRESS SIZE FILE", perhaps with its name on the line before. Each of its symbols
// follows as "ADDRESS NAME". The table at the end has "NAME FILE", and then a line for each further file.
std::map<std::string, MappedName> read_map(const std::string& map) {
  std::map<std::string, MappedName> names;
  const auto entry = [&](const std::string& symbol) { return &names[symbol.substr(0, symbol.find('@'))]; };
  std::istringstream lines(map);
  std::string line, section, file;
  while (std::getline(lines, line) && line != "Cross Reference Table") {
    std::istringstream words(line);
    std::string address, next;
    if (words >> address && !address.starts_with("0x")) {
      section = address;
      words >> address;
    }
    if (!address.starts_with("0x") || !(words >> next)) continue;
    const std::string rest = rest_of(words);
    if (next.starts_with("0x")) {
      file = rest;
      if (!section.starts_with('.')) entry("__start_" + section)->fillers.push_back(file);
    } else if (rest.empty()) {
      entry(next)->definer = file;
    }
  }
  for (std::string name; std::getline(lines, line);) {
    std::istringstream words(line);
    if (!line.starts_with(' ')) words >> name;
    entry(name)->files.push_back(rest_of(words));
  }
  return names;
}

// Whose code a file of the static link is. With no library or module, it is libc's.
struct Owner {
  const Module* module = nullptr;
  const Library* library = nullptr;

  bool imports(const std::string& name) const {
    return module != nullptr && module->dynamic.used.contains(name);
  }
  std::string describe() const {
    return library != nullptr  ? library->shared.string()
           : module != nullptr ? "the program"
                               : "the system's libraries";
  }
};

class Comparison {
 public:
  explicit Comparison(const Substitution& link) : link_(link), program_(link.program) {}

  // Each module of a dynamic program has its own bounds of a section.
  std::optional<std::string> why_merged(const std::string& name, const MappedName& mapped) const {
    for (const std::string& file : mapped.files) {
      for (const std::string& filler : mapped.fillers) {
        const std::optional<Owner> user = owner_of(file), other = owner_of(filler);
        if (user && other && user->module != other->module && !user->imports(name))
          return "a static link gives " + user->describe() + ", by " + name + ", also the section of " +
                 other->describe() + ". Rename one of them";
      }
    }
    return std::nullopt;
  }

  std::optional<std::string> why_wrapped(const std::string& name, const MappedName& mapped) const {
    const std::optional<Owner> wrapper = owner_of(mapped.definer);
    if (!name.starts_with(kWrapper) || !wrapper) return std::nullopt;
    const std::string wrapped = name.substr(kWrapper.size());
    // With ccr's other replacements, libc's own function does as well.
    if (Argument{{}, wrapped}.is_any_of(
            {"clock", "clock_gettime", "gettimeofday", "time", "timespec_get", "dlsym", "pthread_cancel"}))
      return "its --wrap=" + wrapped + " would go past the " + wrapped +
             " that ccr gives a guest. Link it without that";
    for (const std::string& file : mapped.files) {
      const std::optional<Owner> user = owner_of(file);
      if (user && user->library != nullptr && !user->imports(name) &&
          !user->library->of_archive.defined.contains(name))
        return "in a static link, --wrap=" + wrapped + " also catches the calls within " + user->describe();
    }
    return std::nullopt;
  }

  std::optional<std::string> why_differs(const std::string& name, const MappedName& mapped) const {
    const std::optional<Owner> actual = owner_of(mapped.definer);
    if (!actual || !has_own(*actual, name)) return std::nullopt;
    for (const std::string& file : mapped.files) {
      const std::optional<Owner> user = owner_of(file);
      if (!user || user->module == nullptr) continue;
      const Owner expected = owner_of(program_.provider(*user->module, name));
      if (expected.module == actual->module || !has_own(expected, name) || are_alike(expected, *actual, name))
        continue;
      // A dynamic program has parts of libc too, such as atexit, but it exports none of them.
      if (actual->module == nullptr && !expected.module->dynamic.defined.contains(name)) continue;
      return "the name " + name + " is defined twice. In " + user->describe() + " it means that of " +
             expected.describe() + ", but a static link takes that of " + actual->describe() +
             ". Rename or remove one of them";
    }
    return std::nullopt;
  }

  // The loader gives a program's --wrap none of the calls within libc.so, or another library of the system's.
  void note_caught_calls(const std::string& name, const MappedName& mapped, CaughtCalls& calls) const {
    const std::optional<Owner> wrapper = owner_of(mapped.definer);
    if (!name.starts_with(kWrapper) || !wrapper || wrapper->module == nullptr) return;
    for (const std::string& file : mapped.files) {
      const size_t member = file.rfind(".a(");
      if (member == std::string::npos) continue;
      const Path archive = file.substr(0, member + 2);
      if (stands_for_a_shared_library(archive.stem()))
        calls[archive][file.substr(member + 3, file.size() - member - 4)].insert(
            name.substr(kWrapper.size()));
    }
  }

 private:
  // One of its names shows whether the program has such an archive too.
  bool stands_for_a_shared_library(const std::string& stem) const {
    const Argument name{{}, stem};
    if (name.is_any_of({"libstdc++", "ccr-libstdcxx", "ccr-instances"}))
      return !program_.defines("__gxx_personality_v0");
    if (stem == "libgcc_eh") return !program_.defines("_Unwind_Resume");
    return (name.is_any_of({"libc", "libmvec"}) || name.starts_with_any_of({"libm-2.", "ccr-", "libccr-"})) &&
           !program_.defines("__libc_start_main");
  }

  // Nothing for the compiler's own parts and ccr's, which stand in for the system's on purpose.
  std::optional<Owner> owner_of(const std::string& file) const {
    for (const Library& library : link_.libraries) {
      if (file.starts_with(library.linked.string() + "(")) return Owner{&library.module, &library};
    }
    const Argument name{{}, Path(file.substr(0, file.rfind(".a("))).filename()};
    if (file.empty() || name.starts_with_any_of({"libstdc++", "libgcc", "crt", "ccr-", "libccr-"}))
      return std::nullopt;
    if (name.is_any_of({"libc", "libmvec"}) || name.text.starts_with("libm-2.")) return Owner{};
    return Owner{&program_.module()};
  }

  Owner owner_of(const Module* module) const {
    for (const Library& library : link_.libraries) {
      if (&library.module == module) return {module, &library};
    }
    return {module};
  }

  // A .so file may have a copy of another archive, where its own archive only calls that.
  bool has_own(const Owner& owner, const std::string& name) const {
    if (owner.library != nullptr) return owner.library->of_archive.defined.contains(name);
    return owner.module == nullptr || program_.defines(name);
  }

  // C++ puts an inline function or a template's instance in each file that uses it, and all must be the same.
  static bool are_alike(const Owner& one, const Owner& other, const std::string& name) {
    return name.starts_with("_Z") &&
           std::ranges::all_of(std::array{one.library, other.library}, [&](auto* library) {
             return library == nullptr || library->of_archive.defined.at(name).is_inline;
           });
  }

  const Substitution& link_;
  const DynamicProgram& program_;
};

}  // namespace

Differences compare_with_loader(const std::string& map, const Substitution& link) {
  const Comparison comparison(link);
  Differences found;
  for (const auto& [name, mapped] : read_map(map)) {
    comparison.note_caught_calls(name, mapped, found.caught_calls);
    for (const auto check : {&Comparison::why_differs, &Comparison::why_merged, &Comparison::why_wrapped}) {
      if (!found.reason) found.reason = (comparison.*check)(name, mapped);
    }
  }
  return found;
}

}  // namespace ccr::driver
