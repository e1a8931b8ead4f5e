#include "posix/entry/environment.h"

#include <fcntl.h>
#include <unistd.h>

#include "channel/file_bundle.h"
#include "posix/base/runtime.h"
#include "posix/files/zones.h"

namespace ccr::posix {
namespace {

constinit Lazy<Map<String, String>> given;
constinit Lazy<Vector<String>> texts;  // the program may write to these
constinit Lazy<Vector<char*>> pointers;

void change_variable(std::string_view name, ByteView variable) {
  if (name.empty()) {
    given->clear();
  } else if (variable.empty()) {
    given->erase(String(name));
  } else {
    (*given)[String(name)] = as_text(variable);
  }
}

std::string_view value_of(std::string_view name) {
  const auto found = given->find(name);
  return found != given->end() ? std::string_view(found->second).substr(name.size() + 1) : "";
}

// libc takes a zone that it cannot find for UTC, and says nothing. Only here are both the variables that a
// restart keeps and its files known.
void check_zone() {
  if (!knows_zone(value_of("TZ"), value_of("TZDIR")))
    guest::die({"lacks the time zone ", String(value_of("TZ")).c_str(),
                " of its TZ: install tzdata where the command runs, or give more --memory"});
}

}  // namespace

Map<String, String>& given_variables() { return *given; }

void import_environment() {
  channel::visit_bundle(
      channel::find_in_bundle(runtime::lent_files(), channel::kEnvironmentEntry).value_or(ByteView()),
      change_variable);
  check_zone();
  for (const auto& [name, variable] : *given) texts->push_back(variable);
  // With no TZ, libc looks for that file at each call of localtime.
  if (!given->contains("TZ") && find_node(AT_FDCWD, "/etc/localtime").error != 0) texts->emplace_back("TZ=:");
  for (String& text : *texts) pointers->push_back(text.data());
  pointers->push_back(nullptr);
  environ = pointers->data();
}

}  // namespace ccr::posix
