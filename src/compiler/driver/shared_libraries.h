// The shared libraries of a program with a `main`, and how the archive beside each takes its place in the
// guest.
#pragma once

#include <map>

#include "compiler/driver/command_line.h"
#include "compiler/driver/toolchain.h"

namespace ccr::driver {

using Libraries = std::vector<Path>;                     // shared ones, in the order of the link
using Substitutes = std::map<std::string, std::string>;  // for some archives, the file to link instead

std::string substitute(const Substitutes& substitutes, const std::string& file);

// The one that an ordinary link takes for that one of its arguments, if any.
std::optional<Path> find_shared(const Toolchain& tools, const Argument& library, const Arguments& arguments);

Path archive_beside(const Path& shared);
std::optional<std::string> why_irreplaceable(const Path& shared);
bool is_of_the_distribution(const Path& shared);

// A linker script that runs the archives' constructors and destructors when the loader would run the
// libraries'.
std::string ordering_script(const Libraries& libraries, const Substitutes& substitutes);

std::string libraries_note(const Path& program, const Libraries& libraries);  // see compiler/embedding.h

}  // namespace ccr::driver
