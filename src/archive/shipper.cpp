#include "archive/shipper.h"

#include <semaphore>

#include "archive/records.h"
#include "base/hash.h"
#include "protocol/streams/streams.h"

namespace ccr::archive {
namespace {

using protocol::Entry;
using protocol::Record;

// A write also succeeds in a store that was emptied, or where `--keep` has removed a rival's object.
constexpr Duration kListingInterval = 2s;
constexpr Duration kSealDelay = 1s;
constexpr Duration kSwapLimit = 2s;  // a witness that has lost its primary has read the record by then
constexpr size_t kMostPieces = 32;
constexpr size_t kPiecesAtOnce = 6;
constexpr ptrdiff_t kDenseShippersAtOnce = 4;  // in the process, which bounds its memory

std::counting_semaphore<> dense_turns(kDenseShippersAtOnce);

tl::unexpected<Error> is_gone(const std::string& url) {
  return tl::unexpected(Error{
      url + " is gone: mount its disk or put its objects back, or use --forget and then begin anew", ENOENT});
}

void count_in(LogHeader& header, const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) {
    header.after = entry.position;
    header.log_bytes += protocol::kEntryHeaderSize + entry.size();
    if (const std::optional<Moment> moment = header.moment_at(entry)) header.reach(*moment);
  }
}

// An upgrade's new image counts from the next term. Its witnesses also have the old one's last entries.
void fit_in_one_era(LogHeader& header, Batch& batch) {
  if (batch.witness.conversion == header.conversion) return;
  std::vector<Entry>& entries = batch.entries;
  const auto first = std::ranges::find_if(
      entries, [&](const Entry& entry) { return entry.position.term > header.before.term; });
  if (first == entries.end()) return;
  if (first != entries.begin()) return void(entries.erase(first, entries.end()));
  header.era = header.number;
  header.may_mend = true;
  header.conversion = batch.witness.conversion;
}

// A check that a witness fails is in the archive's log too. And a dispute may end against the copy that the
// last base is from.
void note_divergence(LogHeader& header, const Record& record, const WitnessState& witness) {
  header.diverged_at = std::max(header.diverged_at, witness.failed_check);
  if (std::exchange(header.is_disputed, record.dispute.open) && !record.dispute.open)
    header.diverged_at = std::max(header.diverged_at, witness.released + 1);
}

// Whether a hand-over's mark still holds behind those entries. It does not if the store has lost a take-back.
Result<bool> stays_handed_over(const Record& record, const LogHeader& header,
                               const std::vector<Entry>& entries) {
  if (!header.is_handed_over || header.era == header.number) return false;
  if (header.halted_at != 0 && record.version > header.halted_at && !is_halted_for(record, header.halted_for))
    return false;
  for (const Entry& entry : entries) {
    for (const protocol::StreamUpdate& update : CCR_TRY(protocol::Streams::decode(entry))) {
      if (!update.output.empty()) return false;
    }
  }
  return true;
}

}  // namespace

Standing standing_of(const Record& record, const LogHeader& last) {
  if (last.number == 0 || last.owner == record.spec.id) return Standing::kOwner;
  return std::ranges::count(last.former_owners, record.spec.id) > 0 ? Standing::kReplaced
                                                                    : Standing::kStranger;
}

Result<> check_may_begin(const Record& record, const std::string& url) {
  const auto note = std::ranges::find(record.archives, url, &protocol::ArchiveNote::url);
  if (note == record.archives.end() || !note->has_begun) return {};
  return is_gone(url);
}

// If the newest objects are gone or damaged, it goes on from those that are left.
Result<> Shipper::refresh(Time now) {
  if (last().number != 0 && confirmed_ && now - *confirmed_ < kListingInterval) return {};
  if (last().number != 0 && CCR_TRY(archive_.was_emptied())) return is_gone(archive_.url());
  const Result<Archive::End> listed = archive_.find_end(last().number);
  if (!listed && listed.error().code != ENOENT) return tl::unexpected(listed.error());
  if (listed != Archive::End{last().number, newest_claim_}) {
    const auto [number, claim] = listed.value_or(Archive::End());
    LogObject end = CCR_TRY(archive_.last_to_follow(number));
    if (end.header.number == 0) return archive_.missing(log_name(last().number));
    last_ = std::move(end);
    newest_claim_ = claim;
  }
  born_ = std::min(born_.value_or(now), now - last().age_us * 1us);
  confirmed_ = now;
  return {};
}

bool Shipper::wants_mark(const LogHeader& next, Time now) const {
  if (next.publishes != last().publishes) return true;
  if (next.settings != last().settings || next.is_handed_over != last().is_handed_over) return true;
  if (next.diverged_at != last().diverged_at || next.is_disputed != last().is_disputed) return true;
  if (last().after != last().before) return now - wrote_ >= kSealDelay;
  return std::abs(next.whole_until - last().whole_until) >= last().mark_interval() / 1us;
}

Result<Shipper::Step> Shipper::step(const Record& record, Time now, UnixMicros whole_until) {
  CCR_TRY(refresh(now));
  if (last().number == 0) CCR_TRY(check_may_begin(record, archive_.url()));
  if (const Standing standing = standing_of(record, last()); standing != Standing::kOwner)
    return Step{standing};
  if (!passes_marks_ && last().is_handed_over && record.handed_over == archive_.url() &&
      last().generation >= generation_of(record))
    return Step();
  const bool is_own_run = last().workload == record.spec.id;
  if (is_own_run && last().generation > generation_of(record))
    return fail("{} goes on from a forced recovery that this cluster does not know of", archive_.url());

  LogHeader header = last_.next_header();
  std::optional<Batch> batch;
  if (is_own_run && last().generation == generation_of(record))
    batch = CCR_TRY(source_.read_after(record, header.before, header.before.index));
  if (!batch) batch = CCR_TRY(begin_run(record, header));
  fit_in_one_era(header, *batch);
  header.is_handed_over = CCR_TRY(stays_handed_over(record, header, batch->entries));
  note_divergence(header, record, batch->witness);
  header.age_us = age_us(now);
  header.take_settings(record);
  if (whole_until != 0 && header.moment.run == header.run) header.whole_until = whole_until;
  count_in(header, batch->entries);
  const uint64_t nonce = random_id();
  Uploads pieces(archive_, std::bind_front(piece_name, header.number, nonce), kPiecesAtOnce);
  if (header.after.index < batch->witness.released && !header.is_handed_over && dense_turns.try_acquire()) {
    header.nonce = nonce;
    const Result<> read = read_on(record, header, *batch, pieces);
    dense_turns.release();
    if (!read) return tl::unexpected(read.error());
  }

  const WitnessState& witness = batch->witness;
  if (witness.is_following) followed_ = now;
  const bool is_newly_alone = !witness.is_following && now - followed_ < kSwapLimit;
  Step step{.has_more = header.after.index < witness.released,
            .wants_record = is_newly_alone || witness.version > record.version};
  if (header.after == header.before && header.run != header.number && !wants_mark(header, now)) return step;
  if (Result<> written = append(header, batch->entries)) {
    wrote_ = now;
  } else {
    if (written.error().code != EEXIST) return tl::unexpected(written.error());
    pieces.set_kept(false);
    step.has_more = true;
  }
  return step;
}

// Up to what was released as `batch` was read. If there is more than that, all of it goes into pieces.
// Whatever stops the reading is left for the next step.
Result<> Shipper::read_on(const Record& record, LogHeader& header, Batch& batch, Uploads& pieces) {
  const auto add_piece = [&] {
    return pieces.add([entries = std::exchange(batch.entries, {})] { return encode_piece(entries); });
  };
  while (header.after.index < batch.witness.released && pieces.count() + 1 < kMostPieces) {
    std::optional<Batch> next =
        source_.read_after(record, header.after, header.before.index).value_or(std::nullopt);
    if (!next || next->entries.empty() || next->witness.conversion != header.conversion) break;
    CCR_TRY(add_piece());
    batch.entries = std::move(next->entries);
    count_in(header, batch.entries);
  }
  if (pieces.count() == 0) return {};
  CCR_TRY(add_piece());
  header.pieces = CCR_TRY(pieces.finish());
  pieces.set_kept(true);
  return {};
}

Result<Batch> Shipper::begin_run(const Record& record, LogHeader& header) {
  Batch batch = CCR_TRY(source_.read_oldest(record));
  const bool is_own = header.workload == record.spec.id;
  if (is_own) {
    header.cause = header.generation == generation_of(record) ? RunCause::kGap : RunCause::kForcedRecovery;
  } else if (batch.witness.has_merged_traffic || generation_of(record) != 0) {
    header.cause = RunCause::kGap;
  } else if (header.number > 1) {
    header.cause = RunCause::kTakeOver;
  }
  if (!is_own || header.cause != RunCause::kGap) header.halted_progress.reset();
  header.is_gap_silent = header.halted_progress && header.halted_progress == batch.witness.progress;
  header.repeats = is_own ? std::max(header.repeats, header.after.mark()) : protocol::Mark();
  header.owner = header.workload = record.spec.id;
  header.is_handed_over = false;
  header.settings_version = 0;
  header.is_disputed = false;
  header.diverged_at = 0;
  header.generation = generation_of(record);
  header.run = header.era = header.number;
  header.may_mend = true;
  header.conversion = batch.witness.conversion;
  const protocol::Position start = batch.witness.checkpoint;
  header.before = header.after = batch.before.value_or(start);
  header.run_start = start.index;
  // An idle workload's witness may have merged all its log.
  if (batch.entries.empty() && !batch.before && start.ends_epoch != 0)
    header.reach({header.number, header.run, header.era, start.index, start.epoch, batch.witness.now});
  return batch;
}

Result<> Shipper::seal() {
  if (last().after == last().before) return {};
  const Result<> written = append(last_.next_header(), {});
  return written || written.error().code == EEXIST ? Result<>() : written;
}

Result<> Shipper::append(const LogHeader& header, std::span<const Entry> entries) {
  Result<LogObject> written = archive_.append(header, entries);
  if (!written) confirmed_.reset();
  last_ = CCR_TRY(written);
  return {};
}

}  // namespace ccr::archive
