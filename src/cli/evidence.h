// Turns the hosts' reports into the evidence that protocol/recovery judges. Pure functions.
#pragma once

#include "control/messages.h"
#include "protocol/recovery/evidence.h"

namespace ccr::cli {

using protocol::recovery::CopyAnswer;
using protocol::recovery::describe_awaited_notaries;
using protocol::recovery::Evidence;
using protocol::recovery::LastRecord;
using protocol::recovery::NotaryAnswer;
using protocol::recovery::Service;

CopyAnswer answer_in(const control::CopyReport& report);
void add_report(Evidence& evidence, const std::string& address, const Result<control::HostReport>& report,
                protocol::WorkloadId workload);

}  // namespace ccr::cli
