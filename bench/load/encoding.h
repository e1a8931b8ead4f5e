// Requests to FIX, and FIX to reports. Pure functions.
#pragma once

#include <string>

#include "base/error.h"
#include "bench/load/messages.h"
#include "guests/fix/builder.h"
#include "guests/fix/message.h"

namespace ccr::load {

void append_request(std::string& output, const Request& request, const fix::Header& header);

// Takes an ExecutionReport or an OrderCancelReject.
Result<Report> parse_report(const fix::Message& message);

}  // namespace ccr::load
