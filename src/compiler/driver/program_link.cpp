#include "compiler/driver/program_link.h"

#include <iostream>
#include <iterator>
#include <sstream>

#include "compiler/driver/guest_link.h"
#include "compiler/driver/private_names.h"
#include "compiler/driver/static_link.h"
#include "compiler/embedding.h"

namespace ccr::driver {
namespace {

using Kind = Argument::Kind;

constexpr size_t kShownComplaints = 8;

// Build systems link hundreds of these, and throw them away.
bool is_probe(const Path& output) {
  const std::string name = output.filename();
  return output == "/dev/null" || name == "conftest" || name.starts_with("cmTC_") ||
         std::ranges::count(output, Path("meson-private")) != 0;
}

bool rules_out_program(const Argument& argument) {
  if (argument.kind == Kind::kInput) return false;
  if (argument.is_any_of({"-r", "--relocatable", "-shared", "--shared", "--version", "--help"})) return true;
  if (argument.kind == Kind::kForLinker) return false;
  if (argument.text == "-o") return is_probe(argument.value.value_or(""));
  if (argument.text.starts_with("-x")) return argument.value.value_or(argument.text).ends_with("-header");
  return argument.is_any_of({"-c", "-S", "-E", "-M", "-MM", "-fsyntax-only", "-###", "-nostdlib",
                             "-nostartfiles", "-m16", "-m32", "-mx32"}) ||
         argument.starts_with_any_of({"-print-", "--print-"});
}

bool is_linked(const Argument& argument) {
  const Path kind = Path(argument.text).extension();
  return argument.kind == Kind::kInput && kind != ".h" && kind != ".hh" && kind != ".hpp" && kind != ".hxx";
}

Path output_of(const Arguments& arguments) {
  Path output = "a.out";
  for (const Argument& argument : arguments) {
    if (argument.kind == Kind::kOption && argument.text.starts_with("-o"))
      output = argument.value.value_or(argument.text.substr(2));
  }
  return output;
}

// The linker's warnings are about libc, and say nothing of why it failed.
std::string summarize(const std::string& output) {
  std::istringstream lines(output);
  std::string summary = "ccr could not link it statically, which takes a .a file of each of its libraries:";
  size_t shown = 0;
  for (std::string line; shown < kShownComplaints && std::getline(lines, line);) {
    if (line.find("warning:") != std::string::npos || line.ends_with(':')) continue;
    summary += "\n" + line;
    ++shown;
  }
  return summary;
}

// The program's own libraries are in a group, since shared ones could come in any order.
Words with_runtime(const Toolchain& tools, const Arguments& arguments) {
  const Path libraries = tools.parts.parent_path();
  return replacements(tools, "posix") + Words{"-Wl,--start-group"} + spell(arguments) +
         Words{"-Xlinker", libraries / "libccr-guest.a", "-lstdc++", "-lm", "-Wl,--end-group"} +
         split_words(read_text(tools.parts / "ccr-guest.flags").value_or("")) +
         Words{"-T", libraries / "ccr-guest.ld", "-Wl,--strip-debug"};
}

// Returns why it failed, if it did.
std::optional<std::string> link_guest(const Toolchain& tools, const StaticLink& link,
                                      const std::optional<std::string>& input,
                                      const TemporaryFolder& folder) {
  for (const Path& shared : link.replaced) {
    if (std::optional<std::string> reason = why_irreplaceable(shared)) return reason;
  }
  const PrivateArchives archives = keep_names_private(link.replaced, folder);
  Words ending{"-o", folder.path("guest")};
  if (!link.replaced.empty())
    ending = ending + Words{"-T", folder.write("order.ld", ordering_script(link.replaced, archives.copies))};
  const auto attempt = [&](Arguments arguments) {
    for (Argument& argument : arguments) argument.text = substitute(archives.copies, argument.text);
    return run_quietly(
        guest_link_command(tools, parse_arguments(with_runtime(tools, arguments) + ending), folder), input);
  };
  // Parts that nothing calls may clash, or need libraries that the program does not name.
  const Arguments whole = with_whole_libraries(link);
  if (whole.size() != link.arguments.size()) {
    const Outcome outcome = attempt(whole);
    if (outcome.status == 0) return std::nullopt;
    if (!archives.is_complete && outcome.output.find("multiple definition") != std::string::npos)
      return summarize(outcome.output);
  }
  const Outcome outcome = attempt(link.arguments);
  return outcome.status == 0 ? std::nullopt : std::optional(summarize(outcome.output));
}

std::string note_assembly(const std::string& name, const std::string& contents_file) {
  std::ostringstream text;
  text << ".section .note." << name << ", \"a\", @note\n"
       << ".balign 4; .long " << name.size() + 1 << ", 2f - 1f, 1; .asciz " << std::quoted(name)
       << "; .balign 4\n"
       << "1: .incbin " << std::quoted(contents_file) << "\n"
       << "2: .balign 4\n"
       << ".section .note.GNU-stack, \"\", @progbits\n";
  return text.str();
}

}  // namespace

bool links_program(const Arguments& arguments) {
  return std::ranges::any_of(arguments, is_linked) && std::ranges::none_of(arguments, rules_out_program);
}

int link_program(const Toolchain& tools, const Words& words, const Arguments& arguments) {
  std::optional<std::string> input;
  if (std::ranges::any_of(arguments, [](const Argument& one) { return one.is_any_of({"-", "/dev/stdin"}); }))
    input.emplace(std::istreambuf_iterator<char>(std::cin), std::istreambuf_iterator<char>());

  const TemporaryFolder folder;
  const StaticLink link = make_static(tools, arguments);
  const std::string libraries = libraries_note(
      output_of(arguments), link.replaced);  // first, since the build may be writing an archive
  const std::optional<std::string> failure = link_guest(tools, link, input, folder);
  std::string note = failure ? note_assembly(compiler::kFailureNote, folder.write("failure", *failure))
                             : note_assembly(compiler::kGuestNote, folder.path("guest"));
  if (!libraries.empty())
    note += note_assembly(compiler::kLibrariesNote, folder.write("libraries", libraries));
  const std::string object = folder.path("note.o");
  if (const int status = run(tools.compiler + Words{"-c", "-x", "assembler", "-", "-o", object}, note))
    return status;
  return run(tools.compiler + tools.pass + words + Words{"-Xlinker", object}, input);
}

}  // namespace ccr::driver
