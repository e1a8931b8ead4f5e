// The commands that only look. Each puts a query, which it answers itself, or with --via has a host answer.
#pragma once

#include "base/json.h"
#include "cli/command.h"
#include "net/address.h"

namespace ccr::cli {

// These block, and any thread may call. They throw Json::exception at a malformed query.
Result<Json> answer_status(const Cluster& cluster, const Json& query);
Result<Json> answer_events(const Cluster& cluster, const Json& query);
Result<Json> answer_reader(const Cluster& cluster,
                           const Json& query);  // all that the read-only secret can do

class QueryCommand : public Command {
 public:
  Result<> run(const Common& common) final;

 protected:
  using Ask = std::function<Result<Json>(const Json& query)>;
  void declare_via(CLI::App& app);

 private:
  virtual Result<> run_with(const Ask& ask, const std::stop_token& stop) = 0;

  std::vector<net::Address> via_;
};

}  // namespace ccr::cli
