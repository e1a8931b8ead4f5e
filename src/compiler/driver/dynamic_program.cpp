#include "compiler/driver/dynamic_program.h"

#include <ranges>
#include <sstream>

namespace ccr::driver {
namespace {

using Order = std::vector<const Library*>;

bool exports(const Module& module, const std::string& name, const std::string& version) {
  const auto found = module.dynamic.defined.find(name);
  if (found == module.dynamic.defined.end()) return false;
  return version.empty() || found->second.versions.contains("") || found->second.versions.contains(version);
}

// It takes the library out of `waiting`.
void add_after_its_needs(const Library* library, Order& waiting, Order& order) {
  std::erase(waiting, library);
  for (const std::string& name : library->module.needs) {
    const auto needed = std::ranges::find(waiting, name, [](const Library* one) { return one->module.name; });
    if (needed != waiting.end()) add_after_its_needs(*needed, waiting, order);
  }
  order.push_back(library);
}

}  // namespace

Words DynamicProgram::tracing_flags(const Libraries& libraries) {
  Words flags{"-Wl,--no-demangle"};
  for (const Library& library : libraries) {
    for (const auto& [name, definition] : library.module.dynamic.defined)
      flags.push_back("-Wl,--trace-symbol=" + name);
  }
  return flags;
}

DynamicProgram::DynamicProgram(const Path& file, const std::string& trace, const Libraries& libraries)
    : module_(read_module(file)), symbols_(read_symbols(file)) {
  constexpr std::string_view kDefines = ": definition of ";
  std::istringstream lines(trace);
  for (std::string line; std::getline(lines, line);) {
    const size_t at = line.rfind(kDefines);
    if (at != std::string::npos && !is_named_as_shared(line.substr(0, at)))
      symbols_.local.insert(line.substr(at + kDefines.size()));
  }
  for (size_t done = 0; done <= loaded_.size(); ++done) {  // breadth first, from the program
    for (const std::string& name : (done == 0 ? module_ : loaded_[done - 1]->module).needs) {
      for (const Library& library : libraries) {
        if (library.module.name == name && !loads(library)) loaded_.push_back(&library);
      }
    }
  }
}

bool DynamicProgram::defines(const std::string& name) const {
  if (module_.references.contains(name)) return module_.dynamic.defined.contains(name);
  return symbols_.defined.contains(name) || symbols_.local.contains(name);
}

// The loader begins with the last.
Order DynamicProgram::in_order_of_construction() const {
  Order order;
  for (Order waiting = loaded_; !waiting.empty();) add_after_its_needs(waiting.back(), waiting, order);
  return order;
}

const Module* DynamicProgram::provider(const Module& user, const std::string& name) const {
  const auto reference = user.references.find(name);
  return reference == user.references.end() ? &user : first_exporter(name, reference->second);
}

const Module* DynamicProgram::first_exporter(const std::string& name, const std::string& version) const {
  if (exports(module_, name, version)) return &module_;
  for (const Library* library : loaded_) {
    if (exports(library->module, name, version)) return &library->module;
  }
  return nullptr;
}

}  // namespace ccr::driver
