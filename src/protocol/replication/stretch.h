// What stopgap logs hold, and how their pieces add up to take a witness further (W6). Pure functions.
#pragma once

#include "protocol/replication/log.h"

namespace ccr::protocol {

// Consecutive entries of one term, in one host's stopgap log.
struct Stretch {
  WorkloadId workload = 0;
  GenerationId generation = 0;
  Mark after;  // the entry before the first
  Mark last;
  std::string address{};  // of that host

  bool has(const Mark& mark) const {
    return mark.term == last.term && mark.index > after.index && mark.index <= last.index;
  }
  CopyId id() const;  // for Record::outdone. Stretches that end with the same entry share it.
  bool operator==(const Stretch&) const = default;
};

void add_stretch(std::vector<Stretch>& all, Stretch next);  // it extends the last one if it can

// The parts of `all` that lead from that log to the highest mark in their reach, in order. None if the log's
// own end is as high.
std::vector<Stretch> furthest_chain(const History& held, std::vector<Stretch> all);

void to_json(nlohmann::json& json, const Stretch& stretch);
void from_json(const nlohmann::json& json, Stretch& stretch);

}  // namespace ccr::protocol
