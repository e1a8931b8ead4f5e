#include "archive/hand_over.h"

#include "archive/archiver.h"
#include "archive/claim.h"
#include "archive/restore_point.h"
#include "base/stop.h"
#include "base/thread.h"

namespace ccr::archive {
namespace {

using Progress = Archiver::Progress;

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
    CCR_TRY(await([](const Progress& now) -> Result<bool> { return now.safe_until.has_value(); }));
    return halt_and_mark(claims).map_error([](const Error& error) {
      return Error{error.message + "; it may be halted, so run this again, or with --take-back"};
    });
  }

 private:
  Result<Moment> halt_and_mark(uint64_t claims) {
    CCR_TRY(suspend(site_, spec_, archive_.url()));
    protocol::Mark end;
    protocol::GenerationId generation = 0;
    const auto has_last_epoch = [&](const Progress& now) -> Result<bool> {
      generation = generation_of(now.record);
      end = CCR_TRY(Feed(site_.security, now.record.primary, archive_.url()).last_epoch());
      return true;
    };
    CCR_TRY(await(has_last_epoch));
    CCR_TRY(await([&](const Progress& now) -> Result<bool> {
      return now.last.after.mark() >= end && now.is_restorable();
    }));
    end_archiver_.request_stop();
    while (true) {
      LogHeader mark = CCR_TRY(archive_.last(archiver_.progress().last.number)).next_header();
      if (mark.claims != claims || mark.generation != generation)
        return fail("it was claimed or recovered by force meanwhile");
      CCR_TRY(last_restore_point(archive_, mark));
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
      const std::string& problem = !done                     ? done.error().message
                                   : now.log_problem.empty() ? now.base_problem
                                                             : now.log_problem;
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
  if (!record.handed_over.empty() && record.handed_over != archive.url())
    return fail("{}", record.why_suspended());
  const LogHeader last = CCR_TRY(archive.last()).header;
  if (standing_of(record, last) != Standing::kHandedOver)
    return HandOver(site, archive, record, stop).run(last.claims);
  CCR_TRY(suspend(site, record.spec, archive.url()));
  const LogHeader later = CCR_TRY(archive.last(last.number)).header;
  if (later.claims != last.claims && later.owner == record.spec.id)
    return fail("it was taken back meanwhile, and may be halted; run this again, or with --take-back");
  return last.moment;
}

Result<> take_back(const Site& site, const Archive& archive, const protocol::Record& record) {
  if (record.handed_over.empty()) return fail("it is not handed over");
  if (record.handed_over != archive.url()) return fail("{}", record.why_suspended());
  const LogObject last = CCR_TRY(archive.last());
  if (last.header.number == 0) return fail("there is no archive at {}", archive.url());
  if (last.header.owner != record.spec.id) return fail("another site has taken it over");
  CCR_TRY(claim(archive, last, record.spec.id));
  return resume(site, record);
}

}  // namespace ccr::archive
