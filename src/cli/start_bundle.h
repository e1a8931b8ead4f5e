// What a program is given as it starts: `--file`, `--env` and this machine's time zones. Commands turn them
// into a channel bundle, which goes to the primary's host alone, and is no part of the record.
#pragma once

#include <map>
#include <optional>

#include "base/file.h"
#include "channel/image_layout.h"
#include "protocol/record/record.h"

namespace CLI {
class App;
}

namespace ccr::cli {

struct StartInputs {
  std::vector<std::string> files;                                 // FROM or FROM:TO
  std::map<std::string, std::optional<std::string>> environment;  // a name with no value is removed
  bool is_whole_environment = false;  // so a restart keeps none of the old program's variables

  bool empty() const { return files.empty() && environment.empty(); }
};

void declare_start_flags(CLI::App& app, StartInputs& inputs);
void declare_unset_env_flag(CLI::App& app, StartInputs& inputs);

// No error quotes a variable's value, but for TZ's.
Result<Bytes> make_start_bundle(const StartInputs& inputs, const protocol::Spec& spec,
                                const channel::ProgramInfo& program);
std::string hash_users_inputs(ByteView bundle);  // of --file and --env, or empty if it has neither
// How much of an earlier program's files and variables a start with that bundle replaces.
enum class InputsReach : uint8_t { kNothing, kSome, kAll };
InputsReach reach_of_inputs(ByteView bundle);

}  // namespace ccr::cli
