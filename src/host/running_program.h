// What an operator does to a program with a `main`, through its primary. These block.
#pragma once

#include "copy/restart_doubts.h"
#include "host/copies.h"

namespace ccr::host {

// A signal that may end it is refused unless `is_forced`, since no end of the real program can be undone.
Result<> signal_program(const CopyRef& primary, uint32_t number, bool is_forced);
Result<Bytes> read_programs_file(const CopyRef& primary, const std::string& path);

// If it has ended or is halted: what a restart should know of that. Nothing if it runs.
Result<std::optional<copy::RestartDoubts>> judge_stopped_program(const CopyRef& primary);

}  // namespace ccr::host
