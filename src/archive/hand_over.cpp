#include "archive/hand_over.h"

#include "archive/archiver.h"
#include "archive/claim.h"
#include "base/stop.h"
#include "base/thread.h"

namespace ccr::archive {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kProblemLimit = 30s;

class HandOver {
 public:
  HandOver(const Site& site, const Archive& archive, const protocol::Record& record,
           const std::stop_token& stop)
      : site_(site),
        archive_(archive),
        spec_(record.spec),
        stop_(stop),
        archiver_(site, archive, record, {}) {}
  HandOver(const HandOver&) = delete;
  ~HandOver() { end_archiver_.request_stop(); }

  Result<Moment> run(uint64_t claims) {
    archiving_ = CCR_TRY(start_async([this] { return archiver_.run(end_archiver_.get_token()); }));
    CCR_TRY(await([&](const Progress& now) -> Result<bool> {
      return is_marked(now.last, claims) || (now.safe_until && archiver_.audit() == true);
    }));
    const auto finish = [&](const Moment& last) {
      return finish_hand_over(site_, spec_, archive_.url()).map([&] { return last; });
    };
    return halt_and_mark(claims).and_then(finish).map_error([](const Error& error) {
      return Error{error.message + "; it may be halted, so run this again, or with --take-back"};
    });
  }

 private:
  // By another such command, behind whose mark nothing more is shipped.
  bool is_marked(const LogHeader& last, uint64_t claims) const {
    return last.claims == claims && standing_of(archiver_.progress().record, last) == Standing::kHandedOver;
  }

  Result<Moment> halt_and_mark(uint64_t claims) {
    CCR_TRY(suspend(site_, spec_, unfinished(archive_.url())));
    protocol::Mark end;
    protocol::GenerationId generation = 0;
    const auto has_last_epoch = [&](const Progress& now) -> Result<bool> {
      generation = generation_of(now.record);
      end = CCR_TRY(Feed(site_.security, now.record.primary, archive_.url()).last_epoch());
      return true;
    };
    CCR_TRY(await(has_last_epoch));
    CCR_TRY(await([&](const Progress& now) -> Result<bool> {
      if (is_marked(now.last, claims) && now.damage) return tl::unexpected(*now.damage);
      return (now.last.after.mark() >= end || is_marked(now.last, claims)) && now.is_restorable() &&
             archiver_.audit() == true;
    }));
    end_archiver_.request_stop();
    const protocol::Record halted = CCR_TRY(site_.notaries.lookup(spec_)).record;
    while (true) {
      LogHeader mark = CCR_TRY(archive_.last(archiver_.progress().last.number)).next_header();
      if (mark.claims != claims || mark.generation != generation)
        return fail("it was claimed or recovered by force meanwhile");
      if (mark.is_handed_over) return mark.moment;
      mark.take_settings(halted);
      mark.is_handed_over = true;
      const Result<LogObject> written = archive_.append(mark);
      if (written) return mark.moment;
      if (written.error().code != EEXIST) return tl::unexpected(written.error());
    }
  }

  // A failover or a hiccup of the store gets time to pass.
  Result<> await(const std::function<Result<bool>(const Progress&)>& is_done) {
    for (Time well = Clock::now(); sleep_unless_stopped(kPollInterval, stop_);) {
      if (archiving_.wait_for(0s) == std::future_status::ready) {
        CCR_TRY(archiving_.get());
        return fail("it has been deleted or taken over");
      }
      const Progress now = archiver_.progress();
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

bool goes_through(const protocol::Record& record, const Archive& archive) {
  return record.handed_over == archive.url() || record.handed_over == unfinished(archive.url());
}

Result<> check_whole(const Archive& archive, const LogHeader& last) {
  for (Audit audit(archive);;) {
    const Audit::Finding finding = CCR_TRY(audit.check_last_moment(last));
    if (finding.damage) return tl::unexpected(*finding.damage);
    if (!finding.base) return fail("{} has lost its base", archive.url());
    if (finding.is_finished) return {};
  }
}

}  // namespace

// The archive is read before the record is changed, and take_back does the opposite. So if they run together,
// one of them notices.
Result<Moment> hand_over(const Site& site, const Archive& archive, const protocol::Record& record,
                         const std::stop_token& stop) {
  if (!record.handed_over.empty() && !goes_through(record, archive))
    return fail("{}", record.why_suspended());
  const LogHeader last = CCR_TRY(archive.last()).header;
  if (standing_of(record, last) != Standing::kHandedOver)
    return HandOver(site, archive, record, stop).run(last.claims);
  CCR_TRY(suspend(site, record.spec, archive.url()));
  if (const Result<> whole = check_whole(archive, last); !whole)
    return fail("it is halted, but {}; --take-back lets it serve, and its archive get a new base",
                whole.error().message);
  const LogHeader later = CCR_TRY(archive.last(last.number)).header;
  if (later.claims != last.claims && later.owner == record.spec.id)
    return fail("it was taken back meanwhile, and may be halted; run this again, or with --take-back");
  return last.moment;
}

Result<> take_back(const Site& site, const Archive& archive, const protocol::Record& record) {
  if (record.handed_over.empty()) return fail("it is not handed over");
  if (record.is_being_deleted()) return resume(site, record);
  if (!goes_through(record, archive)) return fail("{}", record.why_suspended());
  const LogObject last = CCR_TRY(archive.last());
  if (last.header.number == 0) return fail("there is no archive at {}", archive.url());
  if (last.header.owner != record.spec.id) return fail("another site has taken it over");
  CCR_TRY(claim(archive, last, record.spec.id));
  return resume(site, record);
}

}  // namespace ccr::archive
