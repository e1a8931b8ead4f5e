// Looks for a workload's replaced witnesses, which stay until its archives have their log (A3). Sources owns
// one for as long as it lacks some log. One thread calls it, and the calls block.
#pragma once

#include <set>

#include "archive/records.h"

namespace ccr::archive {

class WitnessSearch {
 public:
  WitnessSearch(const Site& site, std::string url) : site_(site), url_(std::move(url)) {}

  struct Findings {
    std::vector<protocol::Member> witnesses;  // that a record has named, and `record` does not
    Result<> is_complete;                     // or why a host may have another
  };
  // A registration shows such a witness late, so it asks every host, until that has said that it has none.
  Result<Findings> look(const protocol::Record& record);

  // Passes a doubt on as an error, until doubts have lasted for so long that a gap is the lesser harm.
  Result<> outwait(const Result<>& doubt);

 private:
  Result<> ask(const std::string& address, const protocol::Record& record,
               std::vector<protocol::Member>& found);

  const Site site_;
  const std::string url_;
  std::set<std::string> cleared_;  // addresses
  Time last_try_ = Clock::now();
  Duration waited_{};
};

}  // namespace ccr::archive
