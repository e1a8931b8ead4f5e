#include "compiler/driver/binding_check.h"

#include <array>
#include <sstream>

namespace ccr::driver {
namespace {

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
    constexpr std::string_view kPrefix = "__wrap_";
    if (!name.starts_with(kPrefix) || !program_.defines(name)) return std::nullopt;
    const std::string wrapped = name.substr(kPrefix.size());
    for (const std::string& file : mapped.files) {
      const std::optional<Owner> user = owner_of(file);
      if (user && user->library != nullptr && !user->imports(name) &&
          !user->library->of_archive.defined.contains(name))
        return "in a static link, --wrap=" + wrapped + " also catches the calls within " + user->describe();
    }
    return std::nullopt;
  }

  std::optional<std::string> why_differs(const std::string& name, const MappedName& mapped) const {
    const std::optional<Owner> actual = find_definer(name, mapped.definer);
    if (!actual) return std::nullopt;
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

  // An opaque archive's names stay as they are, so its copy of an inline variable would merge with any other.
  std::optional<std::string> why_shared(const Library& opaque) const {
    std::vector<std::pair<Owner, Names>> others{{{&program_.module()}, program_.variables()}};
    for (const Library* library : program_.loaded())
      others.emplace_back(Owner{&library->module, library}, read_symbols(library->shared).variables);
    for (const std::string& name : read_symbols(opaque.shared).variables) {
      const auto found = opaque.of_archive.defined.find(name);
      if (found == opaque.of_archive.defined.end() || !found->second.is_weak) continue;
      const auto keeper = [&](const Module& user) {
        return user.dynamic.defined.contains(name) ? program_.first_exporter(name) : &user;
      };
      for (const auto& [other, variables] : others) {
        if (variables.contains(name) && has_own(other, name) &&
            keeper(*other.module) != keeper(opaque.module))
          return opaque.shared.string() + " and " + other.describe() + " each have their own variable " +
                 name +
                 ", which a static link would merge. Build that library without -flto, or export the "
                 "variable from both";
      }
    }
    return std::nullopt;
  }

 private:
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

  // The map would take an opaque archive's code for the program's.
  std::optional<Owner> find_definer(const std::string& name, const std::string& file) const {
    for (const Library* library : program_.loaded()) {
      const auto found = library->of_archive.defined.find(name);
      if (link_.is_whole(*library) && found != library->of_archive.defined.end() && !found->second.is_weak)
        return Owner{&library->module, library};
    }
    const std::optional<Owner> owner = owner_of(file);
    return owner && has_own(*owner, name) ? owner : std::nullopt;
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
             return library == nullptr || library->of_archive.defined.at(name).may_be_inline;
           });
  }

  const Substitution& link_;
  const DynamicProgram& program_;
};

}  // namespace

std::optional<std::string> why_bound_otherwise(const std::string& map, const Substitution& link) {
  const Comparison comparison(link);
  for (const auto& [name, mapped] : read_map(map)) {
    for (const auto check : {&Comparison::why_differs, &Comparison::why_merged, &Comparison::why_wrapped}) {
      if (std::optional<std::string> reason = (comparison.*check)(name, mapped)) return reason;
    }
  }
  for (const Library* library : link.program.loaded()) {
    if (!library->is_opaque) continue;
    if (std::optional<std::string> reason = comparison.why_shared(*library)) return reason;
  }
  return std::nullopt;
}

}  // namespace ccr::driver
