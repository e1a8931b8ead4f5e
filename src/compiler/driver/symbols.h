// Reads the symbols of programs and libraries, by binutils.
#pragma once

#include <map>
#include <set>

#include "compiler/driver/process.h"

namespace ccr::driver {

using Names = std::set<std::string>;

struct Definition {
  bool is_weak = true;    // each one of that name
  bool is_inline = true;  // or a template's instance. Only read_archive can tell
  bool is_thread_local = false;
  bool is_retired = true;  // it has only older versions, to which no new link binds
  Names versions;          // "" stands for none
  std::string address;
  Names places;  // each an archive's member, a section and an address
  bool has_size = false;
};

struct Symbols {
  std::map<std::string, Definition> defined;  // global ones, and the names of section groups
  Names local;
  Names used;
  Names used_weakly;  // also in `used`
  bool are_of_lto = false;
};

Symbols read_symbols(const Path& file);
Symbols read_archive(const Path& file);

// A dynamic program or a shared library, as the loader sees it. Any other file gives an empty one.
struct Module {
  std::string name;
  Words needs;                                    // the names of other modules
  Symbols dynamic;                                // without a program's copies of its libraries' variables
  std::map<std::string, std::string> references;  // those that the loader binds, each with its version
  bool has_constructors = false;                  // or destructors
  bool has_own_start = false;                     // or end, by the linker's -init or -fini
};

Module read_module(const Path& file);

}  // namespace ccr::driver
