// Reads the symbols of programs and libraries, by binutils.
#pragma once

#include <map>
#include <set>

#include "compiler/driver/process.h"

namespace ccr::driver {

using Names = std::set<std::string>;

struct Definition {
  bool is_weak = true;        // each one of that name
  bool may_be_inline = true;  // such a one has a section of its own
  bool is_thread_local = false;
  Names versions;  // "" stands for none
  std::string address;
};

struct Symbols {
  std::map<std::string, Definition> defined;  // global ones, and the names of section groups
  Names local;
  Names variables;  // those of both kinds that a program can write
  Names used;
  Names used_weakly;  // also in `used`
  bool are_of_lto = false;
};

Symbols read_symbols(const Path& file);

// A dynamic program or a shared library, as the loader sees it. Any other file gives an empty one.
struct Module {
  std::string name;
  Words needs;                                    // the names of other modules
  Symbols dynamic;                                // without a program's copies of its libraries' variables
  std::map<std::string, std::string> references;  // those that the loader binds, each with its version
  bool has_constructors = false;                  // or destructors
};

Module read_module(const Path& file);

}  // namespace ccr::driver
