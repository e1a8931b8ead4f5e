#include "compiler/driver/caught_calls.h"

namespace ccr::driver {
namespace {

std::string to_the_real(const std::string& name) { return "--redefine-sym=" + name + "=__real_" + name; }

}  // namespace

// Only the callers are changed, since objcopy would rename the definition too.
Path free_caught_calls(const CaughtCalls& calls, const TemporaryFolder& folder) {
  const Path copies = folder.path("system"), parts = folder.path("parts");
  create_directory(copies);
  create_directory(parts);
  for (const auto& [archive, members] : calls) {
    const Path copy = copies / archive.filename();
    copy_file(archive, copy, std::filesystem::copy_options::overwrite_existing);
    permissions(copy, std::filesystem::perms::owner_all);
    Words names;
    for (const auto& [member, wrapped] : members) names.push_back(member);
    const Words in_parts{"env", "-C", parts};
    run_quietly(in_parts + Words{"ar", "x", copy} + names);
    for (const auto& [member, wrapped] : members) {
      Words command{"objcopy", parts / member};
      for (const std::string& name : wrapped) command.push_back(to_the_real(name));
      run_quietly(command);
    }
    run_quietly(in_parts + Words{"ar", "r", copy} + names);
  }
  return copies;
}

}  // namespace ccr::driver
