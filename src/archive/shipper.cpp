#include "archive/shipper.h"

namespace ccr::archive {
namespace {

using protocol::Entry;
using protocol::Record;

// A write finds a rival's object only until `--keep` has removed that, and an idle shipper makes none.
constexpr Duration kListingInterval = 2s;
constexpr Duration kSealDelay = 1s;
constexpr Duration kSwapLimit = 2s;  // a witness that has lost its primary has read the record by then

// An upgrade's new image counts from the next term. Its witnesses also have the old one's last entries.
void fit_in_one_era(LogHeader& header, Batch& batch) {
  if (batch.witness.conversion == header.conversion) return;
  std::vector<Entry>& entries = batch.entries;
  const auto first = std::ranges::find_if(
      entries, [&](const Entry& entry) { return entry.position.term > header.before.term; });
  if (first == entries.end()) return;
  if (first != entries.begin()) return void(entries.erase(first, entries.end()));
  header.era = header.number;
  header.conversion = batch.witness.conversion;
}

}  // namespace

Standing standing_of(const Record& record, const LogHeader& last) {
  if (last.number == 0) return Standing::kOwner;
  if (last.owner != record.spec.id)
    return std::ranges::count(last.former_owners, record.spec.id) > 0 ? Standing::kReplaced
                                                                      : Standing::kStranger;
  return last.is_handed_over && last.generation >= generation_of(record) ? Standing::kHandedOver
                                                                         : Standing::kOwner;
}

Result<> Shipper::refresh(Time now) {
  if (confirmed_ && now - *confirmed_ < kListingInterval) return {};
  if (const Number number = CCR_TRY(archive_.last_number(last().number)); number != last().number)
    last_ = CCR_TRY(archive_.last(number));
  confirmed_ = now;
  return {};
}

Result<Shipper::Step> Shipper::step(const Record& record, Time now) {
  CCR_TRY(refresh(now));
  if (const Standing standing = standing_of(record, last()); standing != Standing::kOwner)
    return Step{standing};
  const bool is_own_run = last().workload == record.spec.id;
  if (is_own_run && last().generation > generation_of(record))
    return fail("{} goes on from a forced recovery that this cluster does not know of", archive_.url());

  LogHeader header = last_.next_header();
  std::optional<Batch> batch;
  if (is_own_run && last().generation == generation_of(record))
    batch = CCR_TRY(source_.read_after(record, header.before));
  if (!batch) batch = CCR_TRY(begin_run(record, header));
  fit_in_one_era(header, *batch);
  for (const Entry& entry : batch->entries) {
    header.after = entry.position;
    header.log_bytes += protocol::kEntryHeaderSize + entry.size();
    header.moment = header.moment_at(entry).value_or(header.moment);
  }

  const WitnessState& witness = batch->witness;
  if (witness.is_following) followed_ = now;
  const bool is_newly_alone = !witness.is_following && now - followed_ < kSwapLimit;
  Step step{.has_more = header.after.index < witness.released,
            .wants_record = is_newly_alone || witness.version > record.version};
  if (batch->entries.empty() && header.run != header.number) {
    if (now - wrote_ >= kSealDelay) CCR_TRY(seal());
  } else if (Result<> written = append(header, batch->entries)) {
    confirmed_ = wrote_ = now;
  } else {
    if (written.error().code != EEXIST) return tl::unexpected(written.error());
    step.has_more = true;
  }
  return step;
}

Result<Batch> Shipper::begin_run(const Record& record, LogHeader& header) {
  Batch batch = CCR_TRY(source_.read_oldest(record));
  const bool is_own = header.workload == record.spec.id;
  if (is_own) {
    header.cause = header.generation == generation_of(record) ? RunCause::kGap : RunCause::kForcedRecovery;
  } else {
    header.cause = header.number == 1 ? RunCause::kStart : RunCause::kTakeOver;
  }
  header.repeats = is_own ? std::max(header.repeats, header.after.mark()) : protocol::Mark();
  header.owner = header.workload = record.spec.id;
  header.is_handed_over = false;
  header.generation = generation_of(record);
  header.run = header.era = header.number;
  header.conversion = batch.witness.conversion;
  const protocol::Position start = header.before = header.after = batch.witness.checkpoint;
  header.run_start = start.index;
  // An idle workload's witness may have merged all its log.
  if (batch.entries.empty() && start.ends_epoch != 0)
    header.moment = {header.number, header.run, header.era, start.index, start.epoch, batch.witness.now};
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
