#include "compiler/driver/dynamic_program.h"

#include <ranges>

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

DynamicProgram::DynamicProgram(const Path& file, const Libraries& libraries)
    : module_(read_module(file)), symbols_(read_symbols(file)) {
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
