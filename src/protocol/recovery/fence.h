// How a forced recovery makes sure that the old history can never serve again, before it starts a new one
// (N7). No I/O: the command and the simulator both run this.
#pragma once

#include <functional>
#include <set>

#include "protocol/recovery/evidence.h"

namespace ccr::protocol::recovery {

// If one of these copies has stopped, nothing more is released under that record. Without any, nothing is.
std::vector<Member> copies_needed_by(const Record& record);

class Fence {
 public:
  using Promise = std::function<Result<Signature>(const Notary&, const PromiseRequest&)>;
  using Stop = std::function<Result<>(const Member&, Term)>;

  // Fails unless enough hosts have answered, and names the others. It is empty for a legacy record.
  static Result<Fence> plan(const Evidence& evidence);

  // Afterwards outwait a lease. It fails with ESTALE if there is a later record than the evidence had.
  Result<> raise(const Promise& promise, const Stop& stop) const;

  // The hosts that it relies on, though they have shown no disk that the old records name. The fence holds
  // only if any host whose place they have taken is off for good.
  const std::set<std::string>& stand_ins() const { return stand_ins_; }

 private:
  Result<> check_quorums(const std::vector<Notary>& signers) const;

  std::vector<Record> records_;  // each that may be in force
  std::vector<std::pair<Notary, PromiseRequest>> promises_;
  std::vector<std::vector<Member>> running_;  // one copy of each list must stop
  Term term_ = 0;
  std::set<std::string> stand_ins_;
};

}  // namespace ccr::protocol::recovery
