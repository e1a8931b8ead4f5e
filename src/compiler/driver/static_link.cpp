#include "compiler/driver/static_link.h"

#include <ranges>
#include <sstream>

namespace ccr::driver {
namespace {

using Kind = Argument::Kind;
using Scope = Substitution::Scope;

std::string as_pattern(std::string path) {
  const auto may_be_syntax = [](unsigned char letter) {
    return std::isalnum(letter) == 0 && letter != '/' && letter != '.';
  };
  std::ranges::replace_if(path, may_be_syntax, '?');
  return path;
}

// Runs the archives' constructors and destructors when the loader would run the libraries'. The rest follow
// as in the linker's own lists, which these leave empty. Destructors run from the end.
std::string ordering_script(const DynamicProgram& program) {
  Words archives{"*/libc.a", "*/libgcc.a", "*/libstdc++.a"};
  for (const Library* library : program.in_order_of_construction())
    archives.push_back(as_pattern(library->linked));
  std::ostringstream script;
  script << "SECTIONS {\n";
  for (const auto& [list, old_list] : {std::pair("init_array", "ctors"), {"fini_array", "dtors"}}) {
    script << '.' << list << " : {\nHIDDEN(__" << list << "_start = .);\n";
    for (const std::string& archive : archives) {
      script << "KEEP(\"" << archive << ":*\"(SORT_BY_INIT_PRIORITY(." << list << ".*)))\n"
             << "KEEP(\"" << archive << ":*\"(." << list << "))\n";
    }
    script << "KEEP(*(SORT_BY_INIT_PRIORITY(." << list << ".*) SORT_BY_INIT_PRIORITY(." << old_list
           << ".*)))\n"
           << "KEEP(*(." << list << " EXCLUDE_FILE(*crtbegin*.o *crtend*.o) ." << old_list << "))\n"
           << "HIDDEN(__" << list << "_end = .);\n}\n";
  }
  script << "} INSERT AFTER .preinit_array;\n";
  return script.str();
}

// A weak reference takes nothing from an archive by itself. Nor does one that the user's own archive can
// satisfy.
std::string wanted_names_script(const DynamicProgram& program) {
  std::vector<const Module*> users{&program.module()};
  for (const Library* library : program.loaded()) users.push_back(&library->module);
  std::ostringstream script;
  for (const Module* user : users) {
    for (const auto& [name, version] : user->references) {
      const auto own = user->dynamic.defined.find(name);
      const bool has_own = own != user->dynamic.defined.end() && !own->second.is_weak;
      const Module* provider = program.provider(*user, name);
      if ((has_own || user->dynamic.used_weakly.contains(name)) && provider != nullptr && provider != user)
        script << "EXTERN(" << std::quoted(name) << ")\n";
    }
  }
  return script.str();
}

// One that the loader leaves out comes last. It stays, since another archive may need it.
std::vector<const Library*> in_order_of_search(const Libraries& libraries, const DynamicProgram& program) {
  std::vector<const Library*> order = program.loaded();
  for (const Library& library : libraries) {
    if (!program.loads(library)) order.push_back(&library);
  }
  return order;
}

}  // namespace

bool Substitution::is_whole(const Library& library) const {
  if (!program.loads(library)) return false;
  const bool constructs = library.module.has_constructors;
  return library.is_own ? !is_sparing || constructs : !is_sparing && constructs;
}

// An archive goes by its path. Left to itself, a static link would pass over a folder that has none, and
// might find another version further on.
Arguments Substitution::apply(const Arguments& arguments, Scope scope, const TemporaryFolder& folder) const {
  std::vector<Arguments> result;
  for (const Argument& argument : arguments) result.push_back({argument});
  const auto is_in_scope = [&](const Library& one) { return scope == Scope::kAllLibraries || one.is_own; };
  auto named = libraries | std::views::filter(is_in_scope);
  if (named.empty()) return arguments;
  auto next = named.begin();
  for (const Library* library : in_order_of_search(libraries, program)) {
    if (!is_in_scope(*library)) continue;
    const std::vector<size_t>& places = next++->places;
    for (const size_t place : places) result[place].clear();
    if (why_irreplaceable(*library)) continue;
    for (const std::string& word :
         Words{"--push-state", is_whole(*library) ? "--whole-archive" : "--no-whole-archive", library->linked,
               "--pop-state"})
      result[places.front()].push_back({Kind::kForLinker, word});
  }
  Arguments all{{Kind::kOption, "-T",
                 folder.write("libraries.ld", wanted_names_script(program) + ordering_script(program))}};
  std::ranges::copy(result | std::views::join, std::back_inserter(all));
  return all;
}

size_t count_unwanted(const Argument& argument) {
  if (argument.kind == Kind::kOption) {
    return argument.text.starts_with("-o") ||
           argument.is_any_of({"-pie", "-static-pie", "-rdynamic", "-shared-libgcc"});
  }
  if (argument.kind == Kind::kInput) return 0;
  const size_t first = argument.text.starts_with("--") ? 1 : 0, equals = argument.text.find('=');
  const Argument option{argument.kind, argument.text.substr(0, equals).substr(first)};
  if (option.is_any_of({"-rpath", "-rpath-link", "-dynamic-list", "-dynamic-linker", "-version-script",
                        "-export-dynamic-symbol", "-Map", "-dependency-file"})) {
    return equals == std::string::npos ? 2 : 1;
  }
  return option.is_any_of(
      {"-pie", "-E", "-export-dynamic", "-Bdynamic", "-dy", "-call_shared", "-fatal-warnings"});
}

Arguments make_static(const Arguments& arguments) {
  Arguments kept;
  for (size_t index = 0; index < arguments.size();) {
    const size_t unwanted = count_unwanted(arguments[index]);
    if (arguments[index].is_library("gcc_s")) {
      // With -nodefaultlibs, as rustc links, the compiler adds neither of its static halves.
      for (const char* half : {"-lgcc", "-lgcc_eh"}) kept.push_back({Kind::kOption, half});
    } else if (unwanted == 0) {
      kept.push_back(arguments[index]);
    }
    index += std::max<size_t>(unwanted, 1);
  }
  return kept;
}

}  // namespace ccr::driver
