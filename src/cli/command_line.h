// Reads the command line, then the environment, then a --config file: the first to give a value wins.
#pragma once

#include "cli/command.h"

namespace ccr::cli {

// The command to run, with its flags and `common` filled in. Null if help or the version was printed.
Result<Command*> parse_command_line(std::vector<std::string> arguments,
                                    const std::vector<std::unique_ptr<Command>>& commands,
                                    const std::string& version, Common& common);

}  // namespace ccr::cli
