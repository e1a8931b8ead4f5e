#include "cli/archive_origin.h"

#include "archive/claim.h"
#include "archive/contacts.h"
#include "archive/retrieval.h"
#include "base/stop.h"
#include "base/thread.h"
#include "base/units.h"
#include "cli/lifecycle.h"
#include "cli/lost.h"
#include "cli/terminal.h"
#include "directory/claimants.h"

namespace ccr::cli {
namespace {

using archive::Archive;
using archive::LogHeader;
using archive::LogObject;

constexpr Duration kStopLimit = 1s;
constexpr Duration kStopPollInterval = 20ms;

// The making of a record has erased its workload's note. If nothing else is left of that, the note comes
// back.
Result<> undo_bare_record(const Cluster& cluster, protocol::WorkloadId claimant) {
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  for (const protocol::Lookup& stored : listing.readable) {
    if (stored.record.spec.id == claimant && CCR_TRY(remove_if_cut_short(cluster, stored.record)))
      return directory::note_claimant(*cluster.directory, stored.record.spec);
  }
  return {};
}

// Whether that workload is of this cluster, and if so its record. etcd may have lost that.
Result<std::optional<protocol::Record>> find_here(const Cluster& cluster, protocol::WorkloadId workload) {
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  for (const protocol::Lookup& stored : listing.readable) {
    if (stored.record.spec.id == workload) return stored.record;
  }
  for (const LostRecord& lost : CCR_TRY(find_lost_records(cluster))) {
    if (lost.record.spec.id == workload && !lost.is_deleted && lost.record.version != 0) return lost.record;
  }
  return std::nullopt;
}

// First it gives back a claim that a `create` in this cluster has left unused.
Result<LogObject> last_unclaimed(const Cluster& cluster, const Archive& archive) {
  while (true) {
    LogObject last = CCR_TRY(archive.last());
    const LogHeader& header = last.header;
    if (header.owner == header.workload) return last;
    CCR_TRY(undo_bare_record(cluster, header.owner));
    if (CCR_TRY(find_here(cluster, header.owner)) ||
        !CCR_TRY(directory::bar_claimant(*cluster.directory, header.owner)))
      return last;
    CCR_TRY(archive::give_back(archive, last));
  }
}

class ArchiveOrigin final : public Origin {
 public:
  ArchiveOrigin(Cluster cluster, const Archive& archive, archive::RestorePoint point,
                const ArchiveChoice& choice, LogObject last, bool is_forced,
                std::optional<protocol::Record> predecessor)
      : cluster_(std::move(cluster)),
        archive_(archive),
        retrieval_(archive, std::move(point)),
        choice_(choice),
        last_(std::move(last)),
        is_forced_(is_forced),
        predecessor_(std::move(predecessor)) {}

  Result<backup::Head> read_head() override { return retrieval_.read_head(); }

  std::string describe_moment() const override {
    return fmt::format("epoch {} of {}", retrieval_.moment().epoch,
                       format_timestamp(retrieval_.moment().time));
  }

  bool is_handed_over() const override { return choice_.takes_over && !is_forced_; }

  Result<> give_up_memory() override {
    is_forced_ = true;
    if (!choice_.takes_over || choice_.force) return {};
    return fail(
        "all that its program has not saved would be lost, so this needs --force; or take it over without "
        "-- PROGRAM, and then use `ccr upgrade --restart`");
  }

  // The claim comes after all that can be wrong with the archive, and before the workload has a record.
  Result<> put_into(image::StoredSink& sink, const protocol::Spec& made) override {
    CCR_TRY(retrieval_.put_into(sink));
    if (!choice_.takes_over) return {};
    CCR_TRY(directory::note_claimant(*cluster_.directory, made));
    claimant_ = made;
    const archive::Moment last = CCR_TRY(archive::claim(archive_, last_, made.id, is_forced_)).moment;
    // This waits for hosts that are most likely gone, and must end even if the take-over is cut short.
    // Those of a hand-over must hear too, or they would vouch for it again once the store has gone back.
    telling_ = CCR_TRY(start_async([this] {
      return archive_.uninterruptible().and_then(
          [&](const Archive& archive) { return tell_former_owners(archive, cluster_.security, {}); });
    }));
    if (is_forced_ && predecessor_) halt_predecessor();
    if (last.object == last_.header.moment.object) return {};
    if (!last_.header.is_handed_over && !predecessor_)
      note("warning: the old site was still running, and halts when its archiver sees the claim");
    if (choice_.until || last.era != retrieval_.moment().era) return {};
    return retrieval_.go_on_to(last, sink);
  }

  // So its witnesses keep their log for the archive, and `delete` waits for that, before any archiver has
  // run.
  std::string archive_of(const protocol::Spec& made) const override {
    return choice_.takes_over && Path(archive_.url()).filename() == made.name ? archive_.url() : "";
  }

  // A host of 0.6.0 leaves it out of the first record.
  void on_recorded() const override {
    if (!claimant_ || archive_of(*claimant_).empty()) return;
    const Result<> enlisted = archive::enlist(site_of(cluster_), *claimant_,
                                              archive::inherited(archive_.url()), archive::IfListed::kLeave);
    if (!enlisted)
      note("warning: its archive is not expected until an archiver runs: " + enlisted.error().message);
  }

  // Its record may have erased the note, which the next try needs if this fails.
  void on_undone() override {
    if (!claimant_) return;
    if (telling_.valid()) telling_.wait();
    const auto give_back = [&]() -> Result<> {
      CCR_TRY(directory::note_claimant(*cluster_.directory, *claimant_));
      const Archive archive = CCR_TRY(archive_.uninterruptible());
      const LogObject last = CCR_TRY(archive.last());
      if (last.header.owner != claimant_->id) return {};
      if (last.header.workload == claimant_->id) {
        note("warning: its archive had begun, so the next take-over needs --force; it has served nobody");
        return {};
      }
      return archive::give_back(archive, last);
    };
    if (const Result<> given = give_back(); !given)
      note("warning: it may keep its claim until you run this again: " + given.error().message);
  }

 private:
  // As its archiver would on seeing the claim, but there may be none.
  void halt_predecessor() const {
    const protocol::Spec& spec = predecessor_->spec;
    const auto await_stop = [&] {
      Result<> stopped;
      for (const Time limit = Clock::now() + kStopLimit; cluster_.pause(kStopPollInterval);) {
        stopped = archive::check_stopped(site_of(cluster_), spec);
        if (stopped || Clock::now() >= limit) return stopped;
      }
      return Result<>(fail("interrupted"));
    };
    const Result<> halted = archive::suspend(site_of(cluster_), spec, archive_.url(), archive::Cause::kClaim)
                                .and_then(await_stop);
    note(halted ? fmt::format("{} in this cluster is halted, and keeps its copies", spec.name)
                : fmt::format("warning: {} in this cluster was not seen to halt, and may still serve: {}",
                              spec.name, halted.error().message));
  }

  const Cluster cluster_;
  const Archive archive_;
  archive::Retrieval retrieval_;
  const ArchiveChoice choice_;
  const LogObject last_;
  bool is_forced_;
  const std::optional<protocol::Record> predecessor_;  // the archive's owner, if that is in this cluster
  std::optional<protocol::Spec> claimant_;
  std::future<Result<>> telling_;  // its end is awaited before any other member goes
};

// Returns whether that hand-over may stand.
Result<bool> check_mark(const Cluster& cluster, const Archive& archive, const LogHeader& last) {
  const archive::Mark mark = CCR_TRY(ask_after_mark(archive, last, cluster.security, cluster.stop));
  if (mark == archive::Mark::kStands) return true;
  if (mark == archive::Mark::kHasEnded) {
    if (CCR_TRY(archive.last()).header.claims != last.claims)
      return fail("another site has just claimed {}", archive.url());
    note("warning: its hosts say that it has served since its hand-over, so the store has gone back");
    return false;
  }
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - last.end_time() * 1us;
  note(
      fmt::format("it was handed over {} ago, and its old hosts cannot be asked; if it was taken back and "
                  "the store has gone "
                  "back, all later replies are lost",
                  format_duration(std::max(std::chrono::round<std::chrono::seconds>(age), 1s))));
  return true;
}

// Returns whether it takes force.
Result<bool> check_take_over(const Cluster& cluster, const Archive& archive, const LogHeader& last,
                             const std::optional<protocol::Record>& owner, const archive::Moment& moment,
                             bool force) {
  if (owner && last.owner != last.workload)
    return fail("{} in this cluster has taken over {} already", owner->spec.name, archive.url());
  // Such a successor would never see a second claim. Only this cluster's tombstone shows that it is gone.
  if (last.owner != last.workload && !CCR_TRY(cluster.directory->is_deleted(last.owner))) {
    return fail(
        "another site has taken over {}, and may be serving. If that is lost for good, leave out "
        "--take-over, "
        "and archive to a new URL",
        archive.url());
  }
  const bool is_halted = last.is_handed_over && !(owner && owner->handed_over.empty());
  if (is_halted && moment.object == last.moment.object && moment.index == last.moment.index &&
      CCR_TRY(check_mark(cluster, archive, last)))
    return false;
  const std::string risk =
      fmt::format("all that clients were told after {} is lost, and the old site must have been stopped",
                  format_timestamp(moment.time));
  if (!force)
    return fail("{} was not handed over at that moment, so this needs --force: {}", archive.url(), risk);
  note("warning: " + risk);
  return true;
}

}  // namespace

bool names_archive(const std::string& from) {
  std::error_code ignored;
  return from.find("://") != std::string::npos || std::filesystem::is_directory(from, ignored);
}

Result<Archive> open_archive(const std::string& url, const Path& key_file, const std::stop_token& stop) {
  std::optional<backup::Key> key = CCR_TRY(backup::Key::load(key_file));
  Archive archive = CCR_TRY(Archive::open(url, std::move(key), Archive::IfAbsent::kFail, stop));
  if (CCR_TRY(archive.first_number()) == 0)
    return fail("there is no archive at {}; its URL ends with the workload's name", archive.url());
  return archive;
}

Result<> await_time(const Archive& archive, UnixMicros time, const std::stop_token& stop) {
  constexpr Duration kPollInterval = 200ms;
  constexpr Duration kSlack = 5s;
  constexpr Duration kLimit = 1min;
  archive::Number newest = 0;
  Time grew = Clock::now();  // an archiver that has been away is overdue until it has caught up
  for (const Time limit = Clock::now() + kLimit; Clock::now() < limit;) {
    const LogHeader last = CCR_TRY(archive.last_readable()).header;
    if (std::exchange(newest, last.number) != last.number) grew = Clock::now();
    const UnixMicros now = std::chrono::system_clock::now().time_since_epoch() / 1us;
    const bool is_overdue = now - (last.mark_interval() + kSlack) / 1us > last.end_time();
    const bool has_stopped = is_overdue && Clock::now() - grew > kSlack;
    if (last.covers(time) || has_stopped || time > now + kSlack / 1us) break;
    show_progress("waiting for the archiver to reach " + format_timestamp(time));
    if (!sleep_unless_stopped(kPollInterval, stop)) return fail("interrupted");
  }
  return {};
}

Result<std::unique_ptr<Origin>> archive_origin(const Cluster& cluster, const Archive& archive,
                                               const ArchiveChoice& choice) {
  if (choice.until) CCR_TRY(await_time(archive, *choice.until, cluster.stop));
  LogObject last;
  if (choice.takes_over || !choice.until)
    last = CCR_TRY(choice.takes_over ? last_unclaimed(cluster, archive) : archive.last());
  archive::RestorePoint point = CCR_TRY(choice.until ? restore_point_at(archive, *choice.until)
                                                     : last_restore_point(archive, last.header));
  bool is_forced = false;
  std::optional<protocol::Record> owner;
  if (choice.takes_over) {
    owner = CCR_TRY(find_here(cluster, last.header.owner));
    is_forced = CCR_TRY(check_take_over(cluster, archive, last.header, owner, point.moment, choice.force));
    CCR_TRY(archive.check_conditional_writes());
  }
  return std::make_unique<ArchiveOrigin>(cluster, archive, std::move(point), choice, std::move(last),
                                         is_forced, std::move(owner));
}

}  // namespace ccr::cli
