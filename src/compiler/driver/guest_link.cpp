#include "compiler/driver/guest_link.h"

namespace ccr::driver {
namespace {

bool brings_libstdcxx(const Argument& argument) {
  return argument.is_library("stdc++") || argument.is_library("ccr-guest-needs");
}

}  // namespace

bool is_for_another_linker(const Argument& argument) {
  if (argument.kind != Argument::Kind::kForLinker)
    return argument.starts_with_any_of({"-fuse-ld=", "--ld-path="});
  return argument.starts_with_any_of({"--icf=", "--gdb-index", "--threads", "--no-threads",
                                      "--thread-count=", "--color-diagnostics", "--thinlto-", "--lto-",
                                      "--no-rosegment", "--rosegment", "--pack-dyn-relocs="});
}

bool links_runtime(const Arguments& arguments) {
  return std::ranges::any_of(arguments, [](const Argument& one) { return one.is_library("ccr-guest"); });
}

Words replacements(const Toolchain& tools, const std::string& name) {
  const std::string stem = tools.parts / ("ccr-" + name);
  return split_words(read_text(stem + ".flags").value_or("")) +
         Words{"-Xlinker", stem + ".ld", "-Wl,--whole-archive",
               "-Xlinker", stem + ".a",  "-Wl,--no-whole-archive"};
}

Words guest_link_command(const Toolchain& tools, Arguments arguments, const TemporaryFolder& folder,
                         const std::optional<Path>& stand_ins) {
  std::erase_if(arguments, is_for_another_linker);
  Words words = replacements(tools, "libc");
  if (tools.language == Language::kCxx) {
    words = words + replacements(tools, "libstdcxx");
    arguments.insert(std::ranges::find_if(arguments, brings_libstdcxx),
                     {Argument::Kind::kForLinker, tools.parts / "ccr-instances.a"});
  }
  words = words + spell(arguments) + Words{"-static", "-fuse-ld=bfd"};  // libtool keeps -static for itself
  if (stand_ins) {
    for (std::string& word : words) {
      const Path stand_in = *stand_ins / Path(word).filename();
      if (word.starts_with('/') && word.ends_with(".a") && exists(stand_in)) word = stand_in;
    }
    words.insert(words.begin(), "-L" + stand_ins->string());
  }
  return tools.compiler + tools.pass + Words{"@" + folder.write("arguments", join_words(words))};
}

}  // namespace ccr::driver
