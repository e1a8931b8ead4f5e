// `ccr verify`.
#include "base/peer_errors.h"
#include "cli/await.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/survey.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using control::CopyDigest;
using control::Verification;

constexpr int kMaxTries = 6;        // a move back can take four moves
constexpr Duration kSwapWait = 3s;  // a primary stops answering before the record says why
constexpr Duration kPollInterval = 50ms;

bool has_difference(const Verification& verification) {
  std::set<uint64_t> digests;
  for (const CopyDigest& copy : verification.copies) {
    if (copy.error.empty()) digests.insert(copy.digest);
  }
  return digests.size() > 1;
}

bool is_conclusive(const Verification& verification) {
  const auto is_damaged = [](const CopyDigest& copy) {
    return error_from_peer(copy.error).kind == Error::Kind::kDamagedCopy;
  };
  return has_difference(verification) || std::ranges::any_of(verification.copies, is_damaged) ||
         std::ranges::all_of(verification.copies, &std::string::empty, &CopyDigest::error);
}

class VerifyCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "verify", "Compare all copies of a workload at one epoch",
                                "  ccr verify book && echo equal");
    required(add_name(*app, "WORKLOAD", name_, "Its name"));
    return app;
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    protocol::Record record = CCR_TRY(cluster.find(name_));
    Result<Verification> verification = compare(cluster, record);
    for (int tries = 1; tries < kMaxTries && !(verification && is_conclusive(*verification)); ++tries) {
      std::optional<protocol::Record> moved = await_moved(cluster, record, verification ? 0s : kSwapWait);
      if (!moved) break;
      record = std::move(*moved);
      verification = compare(cluster, record);
    }
    return judge(CCR_TRY(verification));
  }

  Result<Verification> compare(const Cluster& cluster, const protocol::Record& record) const {
    if (record.primary.id == 0) return fail("{} is down", name_);
    const Ticker ticker(name_ + ": hashing every copy");
    Result<Verification> verification = cluster.host(record.primary.address).verify(record.spec.id);
    if (!verification)
      return fail("cannot verify {} on {}: {}", name_, record.primary.host, verification.error().message);
    return verification;
  }

  // The new record, if copies have moved since `before` and the workload is protected again.
  std::optional<protocol::Record> await_moved(const Cluster& cluster, const protocol::Record& before,
                                              Duration wait) const {
    const Time limit = Clock::now() + wait;
    Result<protocol::Record> now = cluster.find(name_);
    while (now && now->version == before.version && Clock::now() < limit && cluster.pause(kPollInterval))
      now = cluster.find(name_);
    if (!now || now->version == before.version) return std::nullopt;
    const bool has_same_primary = now->primary.id == before.primary.id;
    if (has_same_primary && !cluster.host(now->primary.address).report(before.spec.id)) return std::nullopt;
    note(name_ + ": its copies have moved meanwhile, so the comparison starts again");
    const Result<WorkloadStatus> settled = await_protected(cluster, before.spec);
    if (settled) return settled->record;
    note(settled.error().message);
    return std::nullopt;
  }

  Result<> judge(const Verification& verification) const {
    const std::vector<CopyDigest>& copies = verification.copies;
    std::vector<Row> rows;
    rows.reserve(copies.size());
    for (const CopyDigest& copy : copies) {
      rows.push_back({std::string(name_of(copy.role)), copy.host,
                      copy.error.empty() ? fmt::format("{:016x}", copy.digest) : copy.error});
    }
    for (const std::string& line : align(rows)) say("{}", line);

    if (has_difference(verification))
      return fail("the copies of {} differ at epoch {}", name_, verification.epoch);
    for (const CopyDigest& copy : copies) {
      if (!copy.error.empty())
        return fail("the copy of {} on {} was not compared: {}", name_, copy.host, copy.error);
    }
    if (copies.size() < 2) return fail("{} has no replica to compare with", name_);
    say("all {} copies of {} are equal at epoch {}", copies.size(), name_, verification.epoch);
    return {};
  }

  std::string name_;
};

}  // namespace

std::unique_ptr<Command> verify_command() { return std::make_unique<VerifyCommand>(); }

}  // namespace ccr::cli
