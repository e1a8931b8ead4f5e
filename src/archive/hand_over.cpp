#include "archive/hand_over.h"

#include <ranges>

#include "archive/archiver.h"
#include "archive/claim.h"
#include "archive/contacts.h"
#include "base/stop.h"
#include "base/thread.h"

namespace ccr::archive {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kProblemLimit = 30s;

tl::unexpected<Error> was_taken_back() { return fail("it was taken back meanwhile"); }

Result<LogHeader> read_end(const protocol::Record& record, const protocol::ArchiveNote& note,
                           const std::optional<Key>& key) {
  const Result<Archive> archive = Archive::open(note.url, key, Archive::IfAbsent::kFail, {});
  if (!archive && archive.error().code == ENOENT && !note.has_begun) return LogHeader{};
  if (!archive) return tl::unexpected(archive.error());
  LogHeader last = CCR_TRY(archive->last_to_follow()).header;
  if (last.number == 0) CCR_TRY(check_may_begin(record, note.url));
  return last;
}

// A claim may be in another archive, or only on the hosts, if a store has gone back. Returns those that the
// hosts know and that were given back.
Result<std::vector<ClaimNews>> check_unclaimed_elsewhere(const Site& site, const Archive& archive,
                                                         const LogHeader& last,
                                                         const protocol::Record& record,
                                                         const std::optional<Key>& key) {
  std::map<std::string, uint64_t> counts{{archive.url(), last.claims}};
  for (const protocol::ArchiveNote& note : record.archives) {
    if (note.url == archive.url()) continue;
    Result<LogHeader> end = read_end(record, note, key);
    if (!end && key)
      end =
          read_end(record, note, std::nullopt).map_error([&](const Error& /*plain*/) { return end.error(); });
    if (!end) {
      return fail(
          "cannot tell whether another site has claimed {}: {}; if none has, give that up with --forget",
          note.url, end.error().message);
    }
    if (standing_of(record, *end) == Standing::kReplaced)
      return fail("another site has taken it over from {}", note.url);
    counts[note.url] = end->claims;
  }
  const uint64_t highest = std::ranges::max(std::views::values(counts));
  std::vector<ClaimNews> known = CCR_TRY(ask_after_claims(archive, site.security, record));
  for (const ClaimNews& one : known) {
    if (one.claims > (counts.contains(one.url) ? counts.at(one.url) : highest))
      return fail("its hosts say that another site has taken it over from {}, which no archive shows now",
                  one.url);
  }
  return known;
}

// Its archive has no mark to end, but another site may have taken it over by force meanwhile.
Result<> undo_deletion(const Site& site, const Archive& archive, const protocol::Record& record,
                       const std::optional<Key>& key) {
  if (record.archives.empty()) return resume(site, record);
  if (!is_enlisted(record, archive.url())) return fail("it has no archive at {}", archive.url());
  const LogHeader last = CCR_TRY(archive.last_to_follow()).header;
  if (last.number == 0) CCR_TRY(check_may_begin(record, archive.url()));
  if (standing_of(record, last) != Standing::kReplaced) {
    CCR_TRY(check_unclaimed_elsewhere(site, archive, last, record, key));
    return resume(site, record);
  }
  CCR_TRY(suspend(site, record.spec, archive.url(), Cause::kClaim));
  return fail("another site has taken it over");
}

class HandOver {
 public:
  HandOver(const Site& site, const Archive& archive, const protocol::Record& record,
           const std::stop_token& stop)
      : site_(site),
        archive_(archive),
        spec_(record.spec),
        stop_(stop),
        archiver_(site, archive, record, {.passes_marks = true}) {}
  HandOver(const HandOver&) = delete;
  ~HandOver() { end_archiver_.request_stop(); }

  // It trusts no mark that it finds: the log must first reach the end that the primary names now.
  Result<Moment> run(uint64_t claims) {
    archiving_ = CCR_TRY(start_async([this] { return archiver_.run(end_archiver_.get_token()); }));
    CCR_TRY(await([&](const Progress& now) -> Result<bool> {
      return (now.last.is_handed_over && is_halted_for(now.record, archive_.url())) ||
             (now.safe_until && archiver_.audit() == true);
    }));
    return halt_and_mark(claims).map_error([](const Error& error) {
      return Error{error.message + "; it may be halted, so run this again, or with --take-back"};
    });
  }

 private:
  Result<Moment> halt_and_mark(uint64_t claims) {
    CCR_TRY(suspend(site_, spec_, archive_.url(), Cause::kHandOver));
    protocol::Record halted;
    Standstill standstill;
    const auto stands_still = [&](const Progress& /*now*/) -> Result<bool> {
      const protocol::Lookup sealed = CCR_TRY(site_.notaries.lookup(spec_));
      if (sealed.state != protocol::Lookup::State::kFound) return fail("it has no sealed record");
      halted = sealed.record;
      if (!is_halted_for(halted, archive_.url())) return true;
      CCR_TRY(archiver_.read_record());
      standstill = CCR_TRY(find_standstill(site_, halted));
      return true;
    };
    CCR_TRY(await(stands_still));
    if (!is_halted_for(halted, archive_.url())) return was_taken_back();
    CCR_TRY(await([&](const Progress& now) -> Result<bool> {
      return now.last.after.mark() >= standstill.end && now.is_restorable() && archiver_.audit() == true;
    }));
    end_archiver_.request_stop();
    const Moment last = CCR_TRY(mark(halted, standstill, claims));
    CCR_TRY(change_record(site_, spec_, std::bind_front(&HandOver::finish, this)));
    return last;
  }

  Result<Moment> mark(const protocol::Record& halted, const Standstill& standstill, uint64_t claims) const {
    while (true) {
      LogHeader next = CCR_TRY(archive_.last(archiver_.progress().last.number)).next_header();
      if (next.claims != claims || next.generation != generation_of(halted))
        return fail("it was claimed, taken back or recovered by force meanwhile");
      if (next.after.mark() < standstill.end) return fail("{} has lost its newest objects", archive_.url());
      if (next.is_handed_over) return next.moment;
      next.take_settings(halted);
      next.is_handed_over = true;
      next.halted_at = halted.version;
      next.halted_for = archive_.url();
      next.halted_progress = standstill.progress;
      const Result<LogObject> written = archive_.append(next);
      if (written) return next.moment;
      if (written.error().code != EEXIST) return tl::unexpected(written.error());
    }
  }

  // The halt in that record may be a later command's, which has not stored its replies.
  Result<> finish(protocol::Record& record) const {
    const LogHeader last = CCR_TRY(archive_.last(archiver_.progress().last.number)).header;
    if (!is_halted_for(record, archive_.url()) || (last.owner == spec_.id && !last.is_handed_over))
      return was_taken_back();
    record.handed_over = archive_.url();
    return {};
  }

  // A failover or a hiccup of the store gets time to pass.
  Result<> await(const std::function<Result<bool>(const Progress&)>& is_done) {
    for (Time well = Clock::now(); sleep_unless_stopped(kPollInterval, stop_);) {
      if (archiving_.wait_for(0s) == std::future_status::ready) {
        CCR_TRY(archiving_.get());
        return fail("it has been deleted or taken over");
      }
      const Progress now = archiver_.progress();
      if (now.last.is_handed_over && now.damage && is_halted_for(now.record, archive_.url()))
        return fail("{}, and only --take-back gets it a new base", now.damage->message);
      const Result<bool> done = is_done(now);
      if (done == true) return {};
      const std::string problem = done ? now.obstacle() : done.error().message;
      if (problem.empty()) well = Clock::now();
      if (Clock::now() - well > kProblemLimit) return fail("{}", problem);
    }
    return fail("interrupted");
  }

  const Site& site_;
  const Archive& archive_;
  const protocol::Spec& spec_;
  const std::stop_token& stop_;
  Archiver archiver_;
  std::stop_source end_archiver_;
  std::future<Result<>> archiving_;
};

}  // namespace

// The archive is read before the record is changed, and take_back does the opposite. So if they run together,
// one of them notices.
Result<Moment> hand_over(const Site& site, const Archive& archive, const protocol::Record& record,
                         const std::stop_token& stop) {
  if (!record.handed_over.empty() && !is_halted_for(record, archive.url()))
    return fail("{}", record.why_suspended());
  const uint64_t claims = CCR_TRY(archive.last_to_follow()).header.claims;
  return HandOver(site, archive, record, stop).run(claims);
}

Result<> take_back(const Site& site, const Archive& archive, const protocol::Record& record,
                   const std::optional<Key>& key) {
  if (record.handed_over.empty()) return fail("it is not handed over");
  if (record.is_being_deleted()) return undo_deletion(site, archive, record, key);
  if (!is_halted_for(record, archive.url())) return fail("{}", record.why_suspended());
  const LogObject last = CCR_TRY(archive.last_to_follow());
  if (last.header.number == 0) return fail("there is no archive at {}", archive.url());
  if (last.header.owner != record.spec.id) return fail("another site has taken it over");
  std::vector<ClaimNews> ended = CCR_TRY(check_unclaimed_elsewhere(site, archive, last.header, record, key));
  const LogHeader won = CCR_TRY(claim(archive, last, record.spec.id));
  CCR_TRY(tell_of_take_back(archive, site.security, record, won.claims, std::move(ended)));
  return resume(site, record);
}

}  // namespace ccr::archive
