#include "compiler/driver/program_link.h"

#include <iostream>
#include <iterator>
#include <sstream>

#include "compiler/driver/binding_check.h"
#include "compiler/driver/exports.h"
#include "compiler/driver/guest_link.h"
#include "compiler/driver/private_names.h"
#include "compiler/driver/static_link.h"
#include "compiler/embedding.h"

namespace ccr::driver {
namespace {

using Kind = Argument::Kind;
using Scope = Substitution::Scope;

constexpr size_t kShownComplaints = 8;
const Words kInEnglish{"env", "LC_ALL=C"};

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

// Ends the attempt at a guest. `ccr create` shows its text.
struct NoGuest : std::runtime_error {
  using runtime_error::runtime_error;
};

// The linker's warnings are about libc, and say nothing of why it failed.
std::string summarize(std::string summary, const Outcome& outcome) {
  std::istringstream lines(outcome.output);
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

std::string note_assembly(const std::string& name, const std::string& contents_file) {
  std::ostringstream text;
  text << ".section .note." << name << ", \"a\", @note\n"
       << ".balign 4; .long " << name.size() + 1 << ", 2f - 1f, 1; .asciz " << std::quoted(name)
       << "; .balign 4\n"
       << "1: .incbin " << std::quoted(contents_file) << "\n"
       << "2: .balign 4\n";
  return text.str();
}

Path output_of(const Arguments& arguments) {
  Path output = "a.out";
  for (const Argument& argument : arguments) {
    if (argument.kind == Kind::kOption && argument.text.starts_with("-o"))
      output = argument.value.value_or(argument.text.substr(2));
  }
  return output;
}

// A build that counts on the loader, as Meson does, renews a library and leaves the program as it was.
std::string libraries_note(const Path& output, const DynamicProgram& program) {
  std::ostringstream note;
  note << absolute(output).string() << '\0';
  for (const Library* library : program.loaded()) {
    if (!library->is_own) continue;
    for (const Path& file : {library->shared, library->archive})
      note << compiler::fingerprint(read_text(file).value_or("")) << ' ' << absolute(file).string() << '\0';
  }
  return note.str();
}

class ProgramLink {
 public:
  ProgramLink(const Toolchain& tools, const Words& words, const Arguments& arguments)
      : tools_(tools), words_(words), arguments_(arguments) {
    if (std::ranges::any_of(arguments,
                            [](const Argument& one) { return one.is_any_of({"-", "/dev/stdin"}); }))
      input_.emplace(std::istreambuf_iterator<char>(std::cin), std::istreambuf_iterator<char>());
  }

  int link_with_guest() {
    Libraries libraries = find_libraries(tools_, arguments_);
    const DynamicProgram program = link_trial(libraries);
    make_archives_ordinary(tools_, libraries, folder_);
    keep_names_private(libraries, program, folder_);
    check_archives(program);
    const Substitution substitution = link_guest(libraries, program);
    if (std::ranges::none_of(libraries, &Library::is_own))
      return link_as_asked(compiler::kGuestNote, folder_.path("guest"));
    link_with_own_archives(substitution);
    return 0;
  }

  int link_without_guest(const std::string& reason) {
    return link_as_asked(compiler::kFailureNote, folder_.write("failure", reason));
  }

 private:
  // As words for the linker.
  Words assemble(const std::string& name, const std::string& text) const {
    const std::string object = folder_.path("ccr-" + name + ".o");
    if (run(tools_.compiler + Words{"-c", "-x", "assembler", "-", "-o", object},
            text + ".section .note.GNU-stack, \"\", @progbits\n") != 0)
      throw std::runtime_error("could not assemble " + object);
    return {"-Xlinker", object};
  }

  Outcome link_quietly(const Words& words, const Words& launcher = {}) const {
    return run_quietly(
        launcher + tools_.compiler + tools_.pass + Words{"@" + folder_.write("arguments", join_words(words))},
        input_);
  }

  int link_as_asked(const std::string& note, const std::string& contents_file) const {
    return run(tools_.compiler + tools_.pass + words_ + assemble("note", note_assembly(note, contents_file)),
               input_);
  }

  DynamicProgram link_trial(const Libraries& libraries) const {
    Arguments arguments = arguments_;
    std::erase_if(arguments, [](const Argument& one) {
      return one.is_any_of({"-s", "--strip-all", "-strip-all"}) ||
             (one.kind == Kind::kOption && one.text.starts_with("-o"));
    });
    const std::string trial = folder_.path("trial");
    const Outcome outcome = link_quietly(
        spell(arguments) + DynamicProgram::tracing_flags(libraries) + Words{"-o", trial}, kInEnglish);
    if (outcome.status != 0)  // again, for its complaints without the trace
      throw NoGuest(summarize("ccr could not link it under another name:",
                              link_quietly(spell(arguments) + Words{"-o", trial})));
    return {trial, outcome.output, libraries};
  }

  void check_archives(const DynamicProgram& program) const {
    if (program.module().has_own_start) throw NoGuest(std::string("it was linked with ") + kOwnStart);
    Words needs = program.module().needs;
    for (const Library* library : program.loaded()) {
      if (const std::optional<std::string> reason = why_irreplaceable(*library)) throw NoGuest(*reason);
      if (library->is_own) needs = std::move(needs) + library->module.needs;
    }
    for (const Library* library : program.loaded()) std::erase(needs, library->module.name);
    for (const std::string& name : Names(needs.begin(), needs.end())) {
      if (!does_the_distribution_have(tools_, name))
        throw NoGuest("it loads the shared library " + name +
                      ". Name that in its link, by -l or by its path, with a .a file beside it");
    }
  }

  // Returns why it failed, if it did.
  std::optional<std::string> try_guest(const Substitution& substitution, const Words& exports,
                                       const std::optional<Path>& stand_ins = {}) const {
    const Arguments arguments = make_static(substitution.apply(arguments_, Scope::kAllLibraries, folder_));
    const Words words = with_runtime(tools_, arguments) + exports +
                        Words{"-Wl,--cref,--no-demangle", "-Xlinker", "-Map=" + folder_.path("map"), "-o",
                              folder_.path("guest")};
    const Outcome outcome = run_quietly(
        kInEnglish + guest_link_command(tools_, parse_arguments(words), folder_, stand_ins), input_);
    if (outcome.status != 0)
      return summarize("ccr could not link it statically, which takes a .a file of each of its libraries:",
                       outcome);
    const auto [reason, caught] = compare_with_loader(read_text(folder_.path("map")).value(), substitution);
    if (reason || caught.empty()) return reason;
    if (!stand_ins) return try_guest(substitution, exports, free_caught_calls(caught, folder_));
    const auto& [archive, members] = *caught.begin();
    return "in a static link, --wrap=" + *members.begin()->second.begin() +
           " also catches the calls within " + archive.filename().string();
  }

  // Returns the substitution that worked.
  Substitution link_guest(const Libraries& libraries, const DynamicProgram& program) const {
    const std::string table = table_of_exports(program);
    const Words exports = table.empty() ? Words{} : assemble("exports", table);
    const Substitution full{libraries, program}, sparing{libraries, program, true};
    const std::optional<std::string> reason = try_guest(full, exports);
    if (!reason) return full;
    const bool can_spare = std::ranges::any_of(
        libraries, [&](const Library& one) { return full.is_whole(one) != sparing.is_whole(one); });
    if (!can_spare) throw NoGuest(*reason);
    if (const std::optional<std::string> last_reason = try_guest(sparing, exports))
      throw NoGuest(*last_reason);
    return sparing;
  }

  // Nothing shows that a .so file and a .a file have one source, so the program takes the guest's.
  void link_with_own_archives(const Substitution& substitution) const {
    Arguments arguments = substitution.apply(arguments_, Scope::kOwnLibraries, folder_);
    std::erase_if(arguments, is_for_another_linker);
    const std::string exports = folder_.write("exports", list_of_exports(substitution.program));
    const std::string libraries =
        folder_.write("libraries", libraries_note(output_of(arguments_), substitution.program));
    const std::string notes = note_assembly(compiler::kGuestNote, folder_.path("guest")) +
                              note_assembly(compiler::kLibrariesNote, libraries);
    const Outcome outcome =
        link_quietly(Words{"-Wl,--start-group"} + spell(arguments) +
                     Words{"-Wl,--push-state,--as-needed", "-lstdc++", "-lm", "-Wl,--pop-state,--end-group",
                           "-fuse-ld=bfd", "-Xlinker", "--export-dynamic-symbol-list=" + exports} +
                     assemble("note", notes));
    std::string archives, notices;
    for (const Library* library : substitution.program.loaded()) {
      if (!library->is_own) continue;
      const std::string archive = library->archive;
      if (std::error_code ignored; last_write_time(library->archive, ignored) != library->archived_at)
        throw NoGuest(
            archive +
            " changed while it was linked. Make the program depend on that file, and link it again");
      archives += (archives.empty() ? "" : " and ") + archive;
      notices += program_invocation_short_name + (": linked " + archive) + " in place of " +
                 library->shared.filename().string() + ", as in the guest\n";
    }
    if (outcome.status != 0)
      throw NoGuest(summarize(
          "ccr could not link the program itself with " + archives + ", as it must to match its guest:",
          outcome));
    std::cerr << outcome.output << notices;
  }

  const Toolchain& tools_;
  const Words& words_;
  const Arguments& arguments_;
  std::optional<std::string> input_;
  const TemporaryFolder folder_;
};

}  // namespace

bool links_program(const Arguments& arguments) {
  return std::ranges::any_of(arguments, is_linked) && std::ranges::none_of(arguments, rules_out_program);
}

int link_program(const Toolchain& tools, const Words& words, const Arguments& arguments) {
  ProgramLink link(tools, words, arguments);
  try {
    return link.link_with_guest();
  } catch (const NoGuest& reason) {
    return link.link_without_guest(reason.what());
  }
}

}  // namespace ccr::driver
