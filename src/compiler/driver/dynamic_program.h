// What Linux's loader would make of a program that was linked as it was asked for: which libraries it loads,
// in which order it constructs them, and where it binds each name. The static links must do the same.
#pragma once

#include "compiler/driver/shared_libraries.h"

namespace ccr::driver {

class DynamicProgram {
 public:
  // For its link. Optimisation may leave no symbol of a definition that a library's name would merge with.
  static Words tracing_flags(const Libraries& libraries);

  // `trace` is what that link printed, in English. The libraries must outlive it, and stay in place.
  DynamicProgram(const Path& file, const std::string& trace, const Libraries& libraries);

  const Module& module() const { return module_; }
  bool defines(const std::string& name) const;  // whether or not it exports that

  // In the order of the loader's search. It leaves out those that --as-needed has dropped.
  const std::vector<const Library*>& loaded() const { return loaded_; }
  bool loads(const Library& library) const { return std::ranges::count(loaded_, &library) != 0; }
  std::vector<const Library*> in_order_of_construction() const;

  // The module whose definition `user` gets. It is null if the link names none that has one, as for libc's.
  const Module* provider(const Module& user, const std::string& name) const;
  const Module* first_exporter(const std::string& name, const std::string& version = "") const;

 private:
  Module module_;
  Symbols symbols_;
  std::vector<const Library*> loaded_;
};

}  // namespace ccr::driver
