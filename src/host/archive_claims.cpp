#include "host/archive_claims.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "archive/feed.h"
#include "archive/records.h"
#include "base/json.h"
#include "host/copies.h"

namespace ccr::host {
namespace {

using archive::ClaimLedger;
using archive::ClaimNews;
using protocol::WorkloadId;
using Stored = std::map<WorkloadId, std::vector<ClaimNews>>;

constexpr const char* kFileName = "archive-claims";
constexpr int kFormat = 1;
constexpr size_t kMaxFileSize = 16 * kMiB;
constexpr Duration kPassInterval = 1s;
constexpr Duration kSweepInterval = 10min;

}  // namespace

// A file that cannot be read may have a claim, so the host does not start without it.
Result<> ArchiveClaims::load() {
  const Path path = services_.data / kFileName;
  const Result<Bytes> text = read_file(path, kMaxFileSize);
  if (!text && text.error().code == ENOENT) return {};
  if (!text) return tl::unexpected(text.error());
  const Result<Stored> stored = reading_json(path.string(), [&]() -> Result<Stored> {
    const Json json = Json::parse(*text, nullptr, false);
    if (json.at("format") != kFormat) return fail("{} is of a later release", path.string());
    return json.at("workloads").get<Stored>();
  });
  if (!stored)
    return fail("{}; remove it if no other site has taken a workload over", stored.error().message);
  const std::scoped_lock lock(mutex_);
  for (const auto& [workload, all] : *stored) {
    for (const ClaimNews& news : all) ledgers_[workload].note(news, ClaimLedger::Source::kHost);
  }
  on_change();
  is_saved_ = true;
  return {};
}

void ArchiveClaims::on_change() {
  is_saved_ = false;
  is_empty_ = ledgers_.empty();
  has_claims_ = std::ranges::any_of(std::views::values(ledgers_), [](const ClaimLedger& ledger) {
    return std::ranges::any_of(ledger.all(), &ClaimNews::is_replaced);
  });
}

Result<> ArchiveClaims::save() {
  const std::scoped_lock file_lock(file_mutex_);
  if (is_saved_.exchange(true)) return {};
  Stored stored;
  for (const WorkloadId workload : workloads()) stored[workload] = news_of(workload);
  const Json json{{"format", kFormat}, {"workloads", stored}};
  Result<> saved = replace_file(services_.data / kFileName, as_bytes(json_text(json)));
  if (!saved) is_saved_ = false;
  return saved;
}

std::vector<WorkloadId> ArchiveClaims::workloads() {
  const std::scoped_lock lock(mutex_);
  const auto ids = std::views::keys(ledgers_);
  return {ids.begin(), ids.end()};
}

std::vector<ClaimNews> ArchiveClaims::news_of(WorkloadId workload) {
  const std::scoped_lock lock(mutex_);
  const auto found = ledgers_.find(workload);
  return found != ledgers_.end() ? found->second.all() : std::vector<ClaimNews>();
}

Result<std::vector<ClaimNews>> ArchiveClaims::note(WorkloadId workload, const std::vector<ClaimNews>& news,
                                                   ClaimLedger::Source source) {
  bool has_changed = false;
  for (const ClaimNews& one : news) {
    if (one.claims == 0) continue;
    const std::scoped_lock lock(mutex_);
    if (!ledgers_[workload].note(one, source)) continue;
    has_changed = true;
    on_change();
    if (one.is_replaced) spdlog::warn("another site has taken over {}", one.url);
  }
  if (has_changed) CCR_TRY(save());
  return news_of(workload);
}

Result<> ArchiveClaims::trade_with(const protocol::Member& other, WorkloadId workload) {
  const Result<std::vector<ClaimNews>> theirs =
      archive::Feed(services_.security, other, "").trade_claims(workload, news_of(workload), false);
  if (!theirs)
    return theirs.error().kind == Error::Kind::kUnknownRequest ? Result<>() : tl::unexpected(theirs.error());
  std::ignore = note(workload, *theirs, ClaimLedger::Source::kHost);  // the chore saves it later
  return {};
}

std::string ArchiveClaims::halt_for(const protocol::Record& record) {
  if (!has_claims_) return "";
  const std::scoped_lock lock(mutex_);
  const auto found = ledgers_.find(record.spec.id);
  return found != ledgers_.end() ? found->second.halt_for(record) : "";
}

void ArchiveClaims::tell(Copies& copies, WorkloadId workload) {
  for (const CopyRef& one : copies.list(workload)) {
    one.post([this](Copy& copy) {
      if (copy.node() != nullptr) copy.set_claimed(!halt_for(copy.node()->record()).empty());
    });
  }
}

// A take-back may end the claim at any moment, so each try looks at it anew.
Result<> ArchiveClaims::record_halt(const protocol::Spec& spec) {
  const archive::Site site{services_.directory, services_.notaries, services_.security};
  return archive::change_record(site, spec, [this](protocol::Record& record) -> Result<> {
    if (!record.handed_over.empty()) return {};
    record.handed_over = halt_for(record);
    if (!record.handed_over.empty()) ++record.successions_barred;
    return {};
  });
}

void ArchiveClaims::tend(WorkloadId workload, Copies& copies, bool may_ask_etcd) {
  std::optional<protocol::Record> latest;
  if (!may_ask_etcd && std::ranges::none_of(news_of(workload), &ClaimNews::is_replaced)) return;
  for (const CopyRef& one : copies.list(workload)) {
    const Result<protocol::Record> known = one.call([](Copy& copy) -> Result<protocol::Record> {
      if (copy.node() == nullptr) return fail("it is starting");
      return copy.node()->record();
    });
    if (known && (!latest || rank_of(*known) > rank_of(*latest))) latest = *known;
  }
  if (!latest) {
    if (!may_ask_etcd || services_.directory.is_deleted_with_secret(workload) != true) return;
    const std::scoped_lock lock(mutex_);
    ledgers_.erase(workload);
    return on_change();
  }
  if (!latest->handed_over.empty() || halt_for(*latest).empty()) return;
  for (const protocol::Member& member : latest->members()) {
    if (member.id != 0 && member.host != services_.options.name) std::ignore = trade_with(member, workload);
  }
  tell(copies, workload);
  if (latest->primary.host == services_.options.name)
    std::ignore = record_halt(latest->spec);  // or next time
}

Chores::Chore ArchiveClaims::pass_on(Copies& copies) {
  const auto step = [this, &copies](const std::stop_token& stop) {
    const bool sweeps = Clock::now() >= next_sweep_;
    if (sweeps) next_sweep_ = Clock::now() + kSweepInterval;
    for (const WorkloadId workload : workloads()) {
      if (!stop.stop_requested()) tend(workload, copies, sweeps);
    }
    if (const Result<> saved = save(); !saved) spdlog::debug("{}", saved.error().message);
  };
  return {kPassInterval, step, [this] { return !is_empty_ || !is_saved_; }};
}

}  // namespace ccr::host
