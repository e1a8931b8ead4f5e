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

  // Passes a doubt on as an error, so that the archive waits. It stops once waiting would cost more log than
  // it may save: the doubts have lasted, and a witness of the record `is_pressed`.
  Result<> outwait(const Result<>& doubt, bool is_pressed);

 private:
  Result<> ask(const std::string& name, const std::string& address, const protocol::Record& record,
               std::vector<protocol::Member>& found);

  const Site site_;
  const std::string url_;
  std::set<std::string> cleared_;  // hosts' names
  Findings findings_;              // of the last look
  Time next_look_{};
  Time last_try_ = Clock::now();
  Duration waited_{};
};

}  // namespace ccr::archive
