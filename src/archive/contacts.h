// The addresses of a workload's hosts, in its archive. So a command can reach them without their etcd, if it
// has their secret. The calls block.
#pragma once

#include "archive/archive.h"
#include "archive/claim_ledger.h"
#include "control/messages.h"
#include "net/security.h"

namespace ccr::archive {

std::set<std::string> contacts_in(const protocol::Record& record);  // of its copies and notaries
Result<> store_contacts(const Archive& archive, const protocol::Record& record);

// Halts each workload that a claim has replaced, on the hosts that it can reach.
Result<> tell_former_owners(const Archive& archive, const net::Security& security,
                            const std::stop_token& stop);
// The claims that its hosts have been told of, and of whose end none knows.
Result<std::vector<ClaimNews>> ask_after_claims(const Archive& archive, const net::Security& security,
                                                const protocol::Record& record);
// It also ends those claims. Hosts that it cannot reach hear of it from the others, or halt it again.
Result<> tell_of_take_back(const Archive& archive, const net::Security& security,
                           const protocol::Record& record, uint64_t claims, std::vector<ClaimNews> ended);

// A store that has gone back to a hand-over's mark looks like one that never went on. Only hosts can tell.
enum class Mark : uint8_t { kStands, kHasEnded, kUnknown };
Mark judge_mark(const LogHeader& mark, const std::vector<control::CopyReport>& copies);
Result<Mark> ask_after_mark(const Archive& archive, const LogHeader& mark, const net::Security& security,
                            const std::stop_token& stop);

}  // namespace ccr::archive
