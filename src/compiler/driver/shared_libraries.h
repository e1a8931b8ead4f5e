// The shared libraries that the link of a program with a `main` names, each with the archive beside it.
#pragma once

#include "compiler/driver/command_line.h"
#include "compiler/driver/symbols.h"
#include "compiler/driver/toolchain.h"

namespace ccr::driver {

struct Library {
  Path shared;  // as the linker finds it, which may be a script
  Path archive;
  std::filesystem::file_time_type archived_at;
  bool is_own;  // not the distribution's, so the program takes the archive too
  Module module;
  Symbols of_archive;
  std::vector<size_t> places;               // the arguments that name it
  Path linked;                              // the archive, or a copy by private_names.h
  bool is_thin = false;                     // it only names its members' files
  std::optional<std::string> why_unusable;  // what the making of that copy printed
};
using Libraries = std::vector<Library>;

inline constexpr char kOwnStart[] =
    "-init or -fini, which a static link ignores. Give that function the attribute constructor or destructor";

bool is_named_as_shared(const Path& file);
Libraries find_libraries(const Toolchain& tools, const Arguments& arguments);

std::optional<std::string> why_irreplaceable(const Library& library);
bool does_the_distribution_have(const Toolchain& tools, const std::string& module_name);

}  // namespace ccr::driver
