#include "posix/entry/environment.h"

#include <fcntl.h>
#include <unistd.h>

#include "channel/file_bundle.h"
#include "posix/base/runtime.h"
#include "posix/files/tree.h"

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

}  // namespace

Map<String, String>& given_variables() { return *given; }

void import_environment() {
  channel::visit_bundle(
      channel::find_in_bundle(runtime::lent_files(), channel::kEnvironmentEntry).value_or(ByteView()),
      change_variable);
  for (const auto& [name, variable] : *given) texts->push_back(variable);
  // With no TZ, libc looks for that file at each call of localtime.
  if (!given->contains("TZ") && find_node(AT_FDCWD, "/etc/localtime").error != 0) texts->emplace_back("TZ=:");
  for (String& text : *texts) pointers->push_back(text.data());
  pointers->push_back(nullptr);
  environ = pointers->data();
}

}  // namespace ccr::posix
