#include "archive/audit.h"

#include <semaphore>

#include "archive/prefetcher.h"
#include "archive/restore_point.h"

namespace ccr::archive {
namespace {

constexpr Duration kLeastRest = 4s;
constexpr Duration kLongestRest = 1min;
constexpr int kRestPerListing = 10;
constexpr Duration kLeastReadingTime = 1s;
constexpr int kReadingPerListing = 4;
constexpr Duration kRereadAfter = std::chrono::days(1);
constexpr ptrdiff_t kReadsAtOnce = 8;  // in the process, which bounds its memory

std::counting_semaphore<> read_turns(kReadsAtOnce);

// Such an error says nothing of the object.
bool may_pass(const Error& error) {
  return error.code == EAGAIN || error.code == EMFILE || error.code == ENFILE || error.code == ENOMEM;
}

}  // namespace

// One look at a base and at the log from there to `last`. It forgets the objects that it does not need.
class Audit::Pass {
 public:
  Pass(Audit& audit, const Base& base, Number last)
      : audit_(audit), archive_(audit.archive_), base_(base), last_(last) {}

  Result<Finding> run(bool may_pause) {
    const Time began = Clock::now();
    CCR_TRY(list());
    audit_.listing_time_ = Clock::now() - began;
    if (may_pause)
      deadline_ = Clock::now() + std::max(kLeastReadingTime, kReadingPerListing * audit_.listing_time_);
    std::erase_if(audit_.known_, [&](const auto& one) {
      const auto listed = stamps_.find(one.first);
      return listed == stamps_.end() || listed->second != one.second.stamp ||
             began - one.second.read_at > kRereadAfter;
    });
    const Result<> whole = check();
    if (whole) return Finding{.base = base_, .is_finished = is_finished_};
    if (may_pass(whole.error())) return tl::unexpected(whole.error());
    return Finding{base_, whole.error()};
  }

 private:
  using Wanted = std::vector<std::pair<std::string, std::optional<Digest>>>;  // the log's have no digest

  Result<> list() {
    const Number first = base_.id.first_object;
    stamps_ = CCR_TRY(archive_.stamps(log_name(first - 1), log_name(last_)));
    stamps_.merge(CCR_TRY(archive_.stamps(piece_name(first, 0, 0), piece_name(last_ + 1, 0, 0))));
    const std::string last_part = part_name(base_.id, base_.manifest.parts.size() - 1);
    stamps_.merge(CCR_TRY(archive_.stamps(Path(last_part).remove_filename(), last_part)));
    return {};
  }

  Result<> check() {
    Wanted wanted;
    for (Number number = base_.id.first_object; number <= last_; ++number)
      wanted.emplace_back(log_name(number), std::nullopt);
    for (size_t part = 0; part < base_.manifest.parts.size(); ++part)
      wanted.emplace_back(part_name(base_.id, part), base_.manifest.parts[part]);
    CCR_TRY(read(std::exchange(wanted, {})));

    std::optional<Digest> previous;
    for (Number number = base_.id.first_object; number <= last_; ++number) {
      const auto known = audit_.known_.find(log_name(number));
      if (known == audit_.known_.end()) break;
      const Contents& object = known->second;
      if (previous ? object.previous != previous : object.digest != base_.manifest.first_object)
        return archive_.misfit(known->first);
      previous = object.digest;
      for (size_t piece = 0; piece < object.pieces.size(); ++piece)
        wanted.emplace_back(piece_name(number, object.nonce, piece), object.pieces[piece]);
    }
    return read(std::move(wanted));
  }

  Result<> read(Wanted wanted) {
    for (const auto& [name, digest] : wanted) {
      if (!stamps_.contains(name)) return archive_.missing(name);
    }
    std::erase_if(wanted, [&](const auto& one) { return audit_.known_.contains(one.first); });
    // The first is always read, so damage that was found once is found again.
    Prefetcher<std::optional<Contents>> reads(
        0, wanted.size(), [&](size_t index) -> Result<std::optional<Contents>> {
          if (index > 0 && Clock::now() > deadline_) return std::nullopt;
          read_turns.acquire();
          Result<Contents> contents = read_one(wanted[index].first, wanted[index].second);
          read_turns.release();
          return contents;
        });
    for (const auto& [name, digest] : wanted) {
      std::optional<Contents> contents = CCR_TRY(reads.next());
      is_finished_ &= contents.has_value();
      if (!contents) break;
      audit_.known_[name] = std::move(*contents);
    }
    return {};
  }

  Result<Contents> read_one(const std::string& name, std::optional<Digest> digest) const {
    if (digest) {
      CCR_TRY(archive_.get(name, *digest));
      return Contents{stamps_.at(name), Clock::now()};
    }
    const LogObject object = CCR_TRY(archive_.read_header(parse_log_name(name).value_or(0)));
    const LogHeader& header = object.header;
    return Contents{stamps_.at(name), Clock::now(),  object.digest,
                    header.previous,  header.pieces, header.nonce};
  }

  Audit& audit_;
  const Archive& archive_;
  const Base& base_;
  const Number last_;
  std::map<std::string, std::string> stamps_;
  Time deadline_ = Time::max();
  bool is_finished_ = true;
};

Result<Audit::Finding> Audit::look_at_last_moment(const LogHeader& last) {
  const Result<std::optional<Base>> base = base_for(archive_, CCR_TRY(archive_.bases()), last.moment);
  if (!base && may_pass(base.error())) return tl::unexpected(base.error());
  if (!base) return Finding{.damage = base.error()};
  const std::optional<Base>& found = *base;
  if (!found) return Finding();
  if (found->manifest.usable_from < last.diverged_at)
    return Finding{found, Error{"the workload's copies have differed since the archive's base"}};
  return Pass(*this, *found, last.number).run(true);
}

// Another archiver may have stored a base and pruned the one before, just as that was looked at.
Result<Audit::Finding> Audit::check_last_moment(const LogHeader& last) {
  Finding finding = CCR_TRY(look_at_last_moment(last));
  return finding.damage ? look_at_last_moment(last) : std::move(finding);
}

Result<Audit::Finding> Audit::check_first_moment(const Base& base) {
  Number last = base.id.first_object;
  while (CCR_TRY(archive_.read_header(last)).header.after.index < base.manifest.usable_from) ++last;
  return Pass(*this, base, last).run(false);
}

Duration Audit::rest() const { return std::clamp(kRestPerListing * listing_time_, kLeastRest, kLongestRest); }

}  // namespace ccr::archive
