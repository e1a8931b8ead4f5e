// `ccr archive`.
#include <spdlog/spdlog.h>

#include "archive/accept_gap.h"
#include "archive/archiver.h"
#include "archive/hand_over.h"
#include "base/thread.h"
#include "cli/archive_flags.h"
#include "cli/archive_origin.h"
#include "cli/await.h"
#include "cli/blueprint.h"
#include "cli/claim_watch.h"
#include "cli/command.h"
#include "cli/halt.h"
#include "cli/jobs.h"
#include "cli/lost.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using archive::Archive;
using protocol::Record;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kListingInterval = 1s;
constexpr size_t kListedPerInterval = 40;
constexpr Duration kRetryInterval = 30s;
constexpr Duration kLastWritesLimit = 3s;
constexpr size_t kHandOversAtOnce = 64;

CLI::Option* add_duration(CLI::App& app, const std::string& flag, std::optional<Duration>& duration,
                          const std::string& help) {
  return add_parsed(app, flag, "DURATION", help, [&duration](const std::string& text) -> Result<> {
    duration = Duration(CCR_TRY(parse_nanoseconds(text, 500ms, std::chrono::years(100))));
    return {};
  });
}

class ArchiveCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "archive", "Keep workloads' histories in a folder or in S3, until interrupted",
                    "  ccr archive book --to /mnt/vault\n"
                    "  ccr archive --all --to s3://vault/ccr --keep 7d --key-file /etc/ccr/archive.key\n"
                    "  ccr archive book --to s3://vault/ccr --hand-over");
    app->add_option("WORKLOAD", names_, "Their names")->type_name("");
    app->add_flag("--all", all_, "Every workload, also those that come later");
    required(add_parsed(*app, "--to", "URL", "A folder or s3://BUCKET/PREFIX; each goes under URL/NAME",
                        [this](const std::string& text) -> Result<> {
                          url_ = CCR_TRY(archive::canonical_url(text));
                          return {};
                        }));
    add_duration(*app, "--keep", options_.keep, "Remove what only older moments need (nothing)");
    add_duration(*app, "--max-lag", options_.max_lag,
                 "Past this lag, `ccr status` warns and an alert fires (1min)");
    add_key_file(*app, key_file_);
    CLI::Option* hand_over = app->add_flag("--hand-over", hands_over_,
                                           "Halt them, store their last replies, mark the end and exit");
    CLI::Option* take_back =
        app->add_flag("--take-back", takes_back_, "Undo a hand-over that no other site has taken up")
            ->excludes(hand_over);
    CLI::Option* forget =
        app->add_flag("--forget", forgets_, "Stop reporting the lag of an archive that is no longer kept")
            ->excludes(hand_over, take_back);
    app->add_flag("--accept-gap", accepts_gap_, "Give up what only absent hosts have, and exit")
        ->excludes(hand_over, take_back, forget);
    return app;
  }

  Result<> check_usage(const Common& /*common*/) const override {
    if (all_ != names_.empty()) return fail("name some workloads, or give --all");
    for (const std::string& name : names_) CCR_TRY(check_name(name));
    return {};
  }

 private:
  struct Job {
    bool was_enlisted = false;  // its thread's, so this must outlive `outcome`
    std::future<Result<>> outcome;
    Time retry_at = Time::min();
  };

  Result<> run_on(const Cluster& cluster) override {
    key_ = CCR_TRY(backup::Key::load(key_file_));
    if (!hands_over_ && !takes_back_ && !forgets_ && !accepts_gap_) return follow(cluster);
    CCR_TRY(check_secret(cluster));
    const std::vector<protocol::Spec> specs = CCR_TRY(chosen(cluster));
    const std::stop_callback interrupt(cluster.stop, [this] { abandon_store_.request_stop(); });
    return run_jobs(specs.size(), kHandOversAtOnce, cluster.stop, [&](size_t index) -> Result<> {
      const Record record = CCR_TRY(cluster.find(specs[index].name));
      const std::string& name = record.spec.name;
      const Result<std::string> outcome = hands_over_    ? hand_over(cluster, record)
                                          : takes_back_  ? take_back(cluster, record)
                                          : accepts_gap_ ? accept_gap(cluster, record)
                                                         : forget(cluster, record);
      if (!outcome) return fail("{}: {}", name, outcome.error().message);
      cluster.log_event(name, *outcome);
      say("{} is {}", name, *outcome);
      return {};
    });
  }

  // An archiver that starts in an outage must outwait it. Each use of the record asks the notaries again.
  static Result<protocol::Spec> spec_of(const Cluster& cluster, const std::string& name) {
    const std::optional<protocol::Lookup> stored = CCR_TRY(cluster.directory->find(name));
    if (stored) {
      const protocol::Lookup sealed = CCR_TRY(cluster.notaries->seal(*stored));
      if (sealed.state == protocol::Lookup::State::kFound) return sealed.record.spec;
      if (sealed.state == protocol::Lookup::State::kUnsealed) {
        spdlog::warn("{} waits for its notaries", name);
        return stored->record.spec;
      }
    }
    return fail("there is no workload named {}", name);
  }

  Result<std::vector<protocol::Spec>> chosen(const Cluster& cluster) const {
    std::vector<protocol::Spec> specs;
    for (const std::string& name : std::set(names_.begin(), names_.end()))
      specs.push_back(CCR_TRY(spec_of(cluster, name)));
    if (!all_) return specs;
    const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
    for (const protocol::Lookup& stored : listing.readable) specs.push_back(stored.record.spec);
    return specs;
  }

  std::string url_of(const Record& record) const { return Path(url_) / record.spec.name; }

  Result<Archive> open(const Record& record) const {
    std::error_code error;
    if (Path(url_).is_absolute() && !std::filesystem::exists(url_of(record), error) && !error)
      CCR_TRY(archive::check_may_begin(record, url_of(record)));
    return Archive::open(url_of(record), key_, Archive::IfAbsent::kCreate, abandon_store_.get_token());
  }

  Result<std::vector<protocol::Spec>> await_etcd(const Cluster& cluster) const {
    for (bool has_warned = false;;) {
      auto specs = check_secret(cluster).and_then([&] { return chosen(cluster); });
      if (specs) return specs;
      const bool may_return = specs.error().code == EHOSTUNREACH;
      if (may_return && !std::exchange(has_warned, true))
        spdlog::warn("{}; until it answers, this only looks for claims", specs.error().message);
      if (all_) claims_->pass_on_all(cluster.stop);
      claims_->pass_on(names_, cluster.stop);
      if (!may_return) return specs;
      if (!cluster.pause(kListingInterval)) return {};
    }
  }

  void watch_lost_records(Cluster cluster, const std::stop_token& stop) const {
    cluster.stop = stop;
    do {
      std::vector<std::string> names;
      for (const LostRecord& lost : find_lost_records(cluster).value_or(std::vector<LostRecord>()))
        names.push_back(lost.record.spec.name);
      claims_->pass_on(names, stop);
    } while (cluster.pause(kRetryInterval));
  }

  Result<> follow(const Cluster& cluster) {
    claims_ = std::make_unique<ClaimWatch>(cluster.security, url_, key_);
    const std::jthread secret_follower =
        CCR_TRY(start_thread([&](const std::stop_token& stop) { cluster.security.follow_file(stop); }));
    std::vector<protocol::Spec> specs = CCR_TRY(await_etcd(cluster));
    CCR_TRY(Archive::open(url_, key_, Archive::IfAbsent::kCreate, {}));
    std::jthread watcher;
    if (all_)
      watcher =
          CCR_TRY(start_thread([&](const std::stop_token& stop) { watch_lost_records(cluster, stop); }));
    std::map<protocol::WorkloadId, Job> jobs;
    Result<> outcome;
    const auto is_running = [](const auto& one) { return one.second.outcome.valid(); };
    Time next_listing = Clock::now() + kListingInterval;
    do {
      if (all_ && Clock::now() >= next_listing) {
        specs = chosen(cluster).value_or(specs);
        next_listing = Clock::now() + kListingInterval * (1 + specs.size() / kListedPerInterval);
      }
      for (const protocol::Spec& spec : specs) {
        Result<> ended = tend(cluster, spec, jobs[spec.id]);
        if (ended) continue;
        if (all_ || std::ranges::any_of(jobs, is_running)) spdlog::error("{}", ended.error().message);
        if (!all_) outcome = std::move(ended);
      }
    } while ((all_ || std::ranges::any_of(jobs, is_running)) && cluster.pause(kPollInterval));
    const Time limit = Clock::now() + kLastWritesLimit;
    for (const auto& job : jobs) {
      if (is_running(job)) job.second.outcome.wait_until(limit);
    }
    abandon_store_.request_stop();
    return outcome;
  }

  // Fails once for each failure of the job.
  Result<> tend(const Cluster& cluster, const protocol::Spec& spec, Job& job) const {
    Result<> outcome;
    if (Clock::now() >= job.retry_at) {
      job.retry_at = Time::max();
      outcome = start_async([this, &cluster, spec, &job] {
                  return archive_one(cluster, spec, job.was_enlisted);
                }).map([&](auto started) { job.outcome = std::move(started); });
    }
    if (job.outcome.valid() && job.outcome.wait_for(0s) == std::future_status::ready)
      outcome = job.outcome.get();
    if (outcome) return {};
    if (all_) job.retry_at = Clock::now() + kRetryInterval;
    return fail("cannot archive {}: {}", spec.name, outcome.error().message);
  }

  // A workload that is being created has its record sealed in a moment. One that was claimed may yet be
  // taken back.
  Result<> archive_one(const Cluster& cluster, const protocol::Spec& spec, bool& was_enlisted) const {
    bool has_given_way = false;
    do {
      const Result<protocol::Lookup> found = cluster.notaries->lookup(spec);
      if (found && found->state == protocol::Lookup::State::kDeleted) break;
      if (!found || found->state != protocol::Lookup::State::kFound) {
        claims_->pass_on({spec.name}, cluster.stop);
        continue;
      }
      if (has_given_way && !found->record.handed_over.empty()) continue;
      const protocol::ArchiveNote note{url_of(found->record), static_cast<uint64_t>(*options_.max_lag / 1us)};
      was_enlisted |= archive::is_enlisted(found->record, note.url);
      Result<> outcome = open(found->record).and_then([&](const Archive& archive) {
        archive::Archiver archiver(site_of(cluster), archive, found->record, options_);
        Result<> ended = archiver.run(cluster.stop);
        was_enlisted |= archiver.has_enlisted();
        return ended;
      });
      // The command goes on, so only the lag can tell that this one has no archive. Doing that twice would
      // undo `--forget`.
      if (!outcome && all_ && !was_enlisted)
        was_enlisted = archive::enlist(site_of(cluster), spec, note).has_value();
      if (!outcome || !all_) return outcome;
      has_given_way = true;
    } while (cluster.pause(kListingInterval));
    return {};
  }

  Result<std::string> hand_over(const Cluster& cluster, const Record& record) const {
    if (!record.halted.empty() && !record.is_halted_by_guest())
      return fail("it is halted: {}", record.halted);
    const Archive archive = CCR_TRY(open(record));
    CCR_TRY(suspend(cluster, record.spec));  // so that it has a primary
    const archive::Moment last = CCR_TRY(archive::hand_over(site_of(cluster), archive, record, cluster.stop));
    return fmt::format("halted and handed over through {}, at epoch {} of {}", archive.url(), last.epoch,
                       format_timestamp(last.time));
  }

  Result<std::string> take_back(const Cluster& cluster, const Record& record) const {
    const Archive archive = CCR_TRY(open(record));
    CCR_TRY(archive::take_back(site_of(cluster), archive, record, key_));
    return "taken back from " + archive.url();
  }

  tl::unexpected<Error> has_no_archive(const Record& record) const {
    return fail("it has no archive at {}; `ccr status` names those that it has", url_of(record));
  }

  Result<std::string> accept_gap(const Cluster& cluster, const Record& record) const {
    if (!archive::is_enlisted(record, url_of(record)))
      return all_ ? Result<std::string>("not archived in " + url_of(record)) : has_no_archive(record);
    const protocol::Lookup sealed = CCR_TRY(cluster.notaries->lookup(record.spec));
    if (sealed.state != protocol::Lookup::State::kFound) return fail("it has no sealed record");
    const Archive archive = CCR_TRY(open(record));
    const bool has_gap = CCR_TRY(archive::accept_gap(site_of(cluster), archive, sealed.record));
    return fmt::format("archived in {} {}", archive.url(), has_gap ? "with a new gap" : "with no new gap");
  }

  Result<std::string> forget(const Cluster& cluster, const Record& record) const {
    if (!all_ && !archive::is_enlisted(record, url_of(record)) &&
        record.handed_over != archive::unfinished(url_of(record)))
      return has_no_archive(record);
    CCR_TRY(archive::forget(site_of(cluster), record.spec, url_of(record)));
    return "no longer expected in " + url_of(record);
  }

  std::vector<std::string> names_;
  bool all_ = false;
  std::string url_;
  archive::Archiver::Options options_{.max_lag = archive::kDefaultMaxLag};
  Path key_file_;
  std::optional<backup::Key> key_;
  bool hands_over_ = false;
  bool takes_back_ = false;
  bool forgets_ = false;
  bool accepts_gap_ = false;
  std::stop_source abandon_store_;
  std::unique_ptr<ClaimWatch> claims_;
};

}  // namespace

std::unique_ptr<Command> archive_command() { return std::make_unique<ArchiveCommand>(); }

}  // namespace ccr::cli
