#include "compiler/driver/static_link.h"

namespace ccr::driver {
namespace {

using Kind = Argument::Kind;

// How many arguments, from this one on, have no place in a static link.
size_t count_unwanted(const Argument& argument) {
  if (argument.kind == Kind::kOption) {
    return argument.text.starts_with("-o") ||
           argument.is_any_of({"-pie", "-static-pie", "-rdynamic", "-shared-libgcc", "-lgcc_s"});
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

bool is_of_the_toolchain(const Argument& argument) {
  return argument.is_any_of({"-lc", "-lm", "-ldl", "-lpthread", "-lrt", "-lstdc++"});
}

}  // namespace

StaticLink make_static(const Toolchain& tools, const Arguments& arguments) {
  StaticLink link;
  const bool is_all_static = std::ranges::any_of(arguments, [](const Argument& one) {
    return one.kind == Kind::kOption && one.is_any_of({"-static", "--static", "-static-pie"});
  });
  bool wants_archives = is_all_static, wanted_archives = is_all_static;
  for (size_t index = 0; index < arguments.size();) {
    const Argument& next = arguments[index];
    if (next.is_any_of({"-Bstatic", "-dn", "-non_shared", "-static"})) wants_archives = true;
    if (next.is_any_of({"-Bdynamic", "-dy", "-call_shared"})) wants_archives = false;
    if (next.text == "--push-state") wanted_archives = wants_archives;
    if (next.text == "--pop-state") wants_archives = wanted_archives;
    if (const size_t unwanted = count_unwanted(next)) {
      index += unwanted;
      continue;
    }
    Argument& kept = link.arguments.emplace_back(arguments[index++]);
    if (wants_archives || is_of_the_toolchain(kept)) continue;
    // Left to itself, a static link would pass over it, and might find another version further on.
    if (const std::optional<Path> shared = find_shared(tools, kept, arguments)) {
      kept = {Kind::kForLinker, archive_beside(*shared)};
      if (std::ranges::count(link.replaced, *shared) == 0) link.replaced.push_back(*shared);
    }
  }
  return link;
}

Arguments with_whole_libraries(StaticLink link) {
  for (const Path& shared : link.replaced) {
    if (is_of_the_distribution(shared)) continue;
    auto archive = std::ranges::find(link.arguments, archive_beside(shared).string(), &Argument::text);
    archive = link.arguments.insert(archive + 1, {Kind::kForLinker, "--pop-state"}) - 1;
    link.arguments.insert(archive,
                          {{Kind::kForLinker, "--push-state"}, {Kind::kForLinker, "--whole-archive"}});
  }
  return std::move(link.arguments);
}

}  // namespace ccr::driver
