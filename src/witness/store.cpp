#include "witness/store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <thread>

#include "base/priority.h"
#include "witness/fill.h"
#include "witness/log_writer.h"
#include "witness/record_file.h"
#include "witness/scrub.h"
#include "witness/snapshot.h"
#include "witness/stored_files.h"

namespace ccr::witness {
namespace {

using protocol::Index;

constexpr uint64_t kQuickCheckBytes = 32 * kMiB;  // a larger copy is checked whole only after it has opened

constexpr Duration kRoomPollInterval = 10ms;
constexpr Duration kLogPollInterval = 200us;  // an upgrade's pause includes this wait
constexpr Duration kLogStallLimit = 1min;

Result<> check_not_recalled(const std::stop_token& reader) {
  if (!reader.stop_requested()) return {};
  return tl::unexpected(Error{"its disk has no room to keep that epoch any longer", ECANCELED});
}

// A scrub's slice holds a whole image, so it too gives way.
class SlicePace final : public Pace {
 public:
  SlicePace(Pace& pace, std::stop_token reader) : pace_(pace), reader_(std::move(reader)) {}

  Result<> admit(size_t bytes) override {
    return check_not_recalled(reader_).and_then([&] { return pace_.admit(bytes); });
  }
  bool is_urgent() const override { return pace_.is_urgent(); }

 private:
  Pace& pace_;
  const std::stop_token reader_;
};

// For reading beside a guest's replies, on several threads. An append never finds more than one small request
// in its way. See journal/restore-speed.md.
class BackupPace final : public Pace {
 public:
  BackupPace(const Background& background, std::stop_token reader)
      : background_(background), reader_(std::move(reader)) {}

  Result<> perform(size_t /*bytes*/, const std::function<Result<>()>& request) override {
    const std::scoped_lock turn(mutex_);
    surge_break_.take([this] { return !background_.stopped(); });
    CCR_TRY(check_not_recalled(reader_));
    return background_.status().and_then(request);
  }
  bool is_urgent() const override { return true; }
  size_t request_size() const override { return kSmallRequestSize; }

 private:
  const Background& background_;
  const std::stop_token reader_;
  std::mutex mutex_;
  SurgeBreak surge_break_;
};

// Tests every checksum that a restore would depend on.
Result<> scrub(const Folder& folder, const ImageFile& image, const ReplayPlan& plan, Pace& pace) {
  CCR_TRY(read_entries(folder, plan.range(), pace, [](const protocol::Entry&) { return Result<>(); }));
  AlignedBuffer buffer;
  for (const auto& [block, extent] : plan.manifest->blocks) CCR_TRY(image.read(block, extent, buffer, pace));
  return {};
}

// Only a replay tests the primary's hashes of pages. Its other failures are left to whoever next needs one.
Result<> check_pages(const Folder& folder, std::shared_ptr<const ImageFile> image, const ReplayPlan& plan) {
  Replay replay(folder, std::move(image), plan, Pace::full_speed(), threads_for_hurry());
  const Result<> replayed = replay.read_log().and_then([&] {
    return replay.read_blocks(Replay::Blocks::kChanged,
                              [](BlockNumber, const uint8_t*) { return Result<>(); });
  });
  return replayed || replayed.error().kind != Error::Kind::kFailedCheck ? Result<>() : replayed;
}

protocol::Index last_epoch_end(const LogEnd& log) {
  protocol::Index last = log.state.released.index;
  for (const protocol::Position& position : log.unreleased) {
    if (position.ends_epoch != 0) last = position.index;
  }
  return last;
}

// A merge or a renewal leaves pages only to entries that were released. Nothing may cut those, even if the
// batch with that mark has been lost since. Up to 0.5.0 a first fill could end ahead of its log.
Result<> release_what_the_image_needs(const Folder& folder, const Manifest& manifest, LogEnd& log) {
  if (const Index last = log.state.released.index + log.unreleased.size(); last < manifest.exact_from)
    return fail("the log in {} lacks entry {}", folder.path.string(), last + 1);
  const auto is_of_first_fill = [](const auto& block) { return block.second.version == 0; };
  if (!manifest.filled_as_of.empty() && std::ranges::all_of(manifest.blocks, is_of_first_fill)) return {};
  for (; log.state.released.index < manifest.exact_from; log.unreleased.pop_front())
    log.state.released = log.unreleased.front();
  return {};
}

// Nothing else rests on it, and the copy writes it again once it has read etcd.
Result<std::optional<protocol::Record>> record_unless_damaged(const Folder& folder) {
  Result<std::optional<protocol::Record>> record = load_record(folder);
  if (record || !is_damage(record.error())) return record;
  spdlog::warn("{}; it will be rebuilt from etcd", record.error().message);
  return std::nullopt;
}

Result<> write_and_discard(const Path& directory) {
  AlignedBuffer buffer;
  return CCR_TRY(DirectFile::open(directory, O_WRONLY | O_TMPFILE))
      .write_durably(buffer.padded(as_bytes("probe")), 0);
}

Folder folder_at(const Path& directory, const Options& options, protocol::CopyId copy = 0) {
  return options.disk ? Folder{directory, copy, options.disk} : Folder{directory, copy};
}

Result<> make_new_directory(const Path& directory) {
  const Path parent = std::filesystem::absolute(directory / "").parent_path().parent_path();
  CCR_TRY(make_private_directory(parent));
  if (::mkdir(directory.c_str(), S_IRWXU) != 0) return fail_errno("cannot create {}", directory.string());
  CCR_TRY(sync_directory(parent));
  return sync_directory(parent.parent_path());
}

}  // namespace

// Shared by the Store and its threads. The last of them to end unlocks the directory.
struct Store::State {
  struct Parts {
    Folder folder;
    Fd lock;
    std::shared_ptr<ImageFile> image;
    LogEnd log;
    uint64_t image_bytes;
    bool has_notaries = false;
  };

  static Result<std::shared_ptr<State>> make(Parts parts, const Options& options) {
    Fd event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    if (!event) return fail_errno("cannot create an eventfd");
    auto state = std::make_shared<State>(std::move(parts), options, std::move(event));
    state->background.set_owner(state);
    state->merger.open_account([weak = std::weak_ptr(state)] {
      if (const std::shared_ptr<State> alive = weak.lock()) alive->merger.on_pressure();
    });
    return state;
  }

  static Result<std::shared_ptr<State>> make_empty(const Folder& folder, uint64_t image_bytes,
                                                   const Options& options) {
    Fd lock = CCR_TRY(folder.lock());
    std::shared_ptr<ImageFile> image = CCR_TRY(ImageFile::create(folder));
    Segment first = CCR_TRY(create_first_segment(folder));
    LogEnd log{.segments = {SegmentSummary()}, .current = std::move(first)};
    return make({folder, std::move(lock), std::move(image), std::move(log), image_bytes}, options);
  }

  State(Parts parts, const Options& options, Fd event)
      : folder(std::move(parts.folder)),
        log_limit(options.log_limit),
        borrow_memory(options.borrow_memory),
        lock(std::move(parts.lock)),
        image(std::move(parts.image)),
        background(std::move(event)),
        manifest(folder, parts.has_notaries),
        record(folder, manifest, background),
        catalog(parts.log),
        supply(folder, options.log_limit, background),
        merger(folder, options, parts.image_bytes, image, manifest, catalog, supply, background),
        log(folder.copy, std::move(parts.log), supply, catalog, merger, record, background,
            options.open_async_writer, options.quick_write) {}

  static Result<CopyToRead> plan_reading(const std::shared_ptr<State>& state, Index index) {
    Result<ReplayPlan> plan = state->catalog.plan_snapshot(index);
    if (!plan) return tl::unexpected(Error{plan.error().message, ERANGE});
    Folder borrowing = state->folder;
    borrowing.borrow_memory = state->borrow_memory;
    return CopyToRead{std::move(borrowing), state->image, std::move(*plan),
                      std::shared_ptr<Background>(state, &state->background)};
  }

  Result<> check(ScrubCursor& cursor, Pace& pace) const {
    while (true) {
      const std::stop_token reader = catalog.readers_token();
      SlicePace giving_way(pace, reader);
      Result<> checked = scrub_slice(folder, catalog, cursor, giving_way);
      if (checked || !reader.stop_requested()) return checked;
    }
  }

  // A fill may take no room that the disk's other witnesses need for their merges.
  Result<> await_room() const {
    DiskBudget::Room room = folder.disk->look();
    for (; room.at_hand < 0 && room.is_being_freed; room = folder.disk->room()) {
      CCR_TRY(background.status());
      std::this_thread::sleep_for(kRoomPollInterval);
    }
    if (std::cmp_less_equal(-room.at_hand, DiskBudget::kFloorBytes)) return {};
    errno = ENOSPC;
    return fail_errno("{}: fill", folder.image().string());
  }

  // A block says only up to which index it has the changes. The log alone knows of which history those are.
  Result<> await_log(const Manifest& filled) {
    merger.on_last_block();
    Index last = filled.checkpoint.position.index;
    for (Time limit = Clock::now() + kLogStallLimit;; std::this_thread::sleep_for(kLogPollInterval)) {
      const Index durable = catalog.durable().state.last_index;
      CCR_TRY(background.status());
      if (durable > last) std::tie(last, limit) = std::pair(durable, Clock::now() + kLogStallLimit);
      if (last >= filled.exact_from) return {};
      if (is_fill_cancelled || Clock::now() >= limit)
        return fail("the fill waited in vain for entry {}: the last was {}", filled.exact_from, last);
    }
  }

  // By the slice, so that merges can free the log meanwhile.
  void check_in_background() {
    background.spawn("witness-scrub", [this]() -> Result<> {
      lower_priority();
      GentlePace pace(background);
      for (const ScrubCursor::Part part : {ScrubCursor::Part::kLog, ScrubCursor::Part::kImage}) {
        for (ScrubCursor cursor{part}; !cursor.finished;) CCR_TRY(check(cursor, pace));
      }
      return {};
    });
  }

  const Folder folder;
  const uint64_t log_limit;
  const std::function<MemoryLoan()>
      borrow_memory;  // not for merges, which take long and may outlive the lender
  const Fd lock;
  const std::shared_ptr<ImageFile> image;
  Background background;
  ManifestFile manifest;
  RecordFile record;
  Catalog catalog;
  SegmentSupply supply;
  Merger merger;
  LogWriter log;
  std::optional<Fill> fill;
  std::atomic<bool> is_fill_cancelled = false;
  std::atomic<bool> probing = false;
};

Result<std::unique_ptr<Store>> Store::create(const Path& directory, const protocol::Member& member,
                                             const protocol::Spec& spec, const Options& options) {
  if (spec.image_bytes > kMaxImageBytes) return fail("an image of {} bytes is too large", spec.image_bytes);
  CCR_TRY(make_new_directory(directory));
  Result<std::shared_ptr<State>> state =
      State::make_empty(folder_at(directory, options, member.id), spec.image_bytes, options);
  if (!state) {
    std::ignore = destroy(directory);  // the first error is the one to report
    return tl::unexpected(std::move(state.error()));
  }
  (*state)->fill.emplace(member, spec, (*state)->image);
  return std::unique_ptr<Store>(new Store(std::move(*state)));
}

Result<Store::Opened> Store::open(const Path& directory, const Options& options) {
  Folder folder = folder_at(directory, options);
  Fd lock = CCR_TRY(folder.lock());
  Manifest manifest = CCR_TRY(Manifest::load(folder));
  folder.copy = manifest.member.id;
  const std::shared_ptr<ImageFile> image = CCR_TRY(ImageFile::open(folder, manifest));
  LogEnd log = CCR_TRY(recover_log(folder, manifest.log_start, manifest.checkpoint.position));
  CCR_TRY(release_what_the_image_needs(folder, manifest, log));

  Recovered recovered{manifest.member, manifest.spec,      std::nullopt,
                      log.state.term,  log.state.released, {log.unreleased.begin(), log.unreleased.end()}};
  recovered.record = CCR_TRY(record_unless_damaged(folder));
  uint64_t bytes = manifest.stored_bytes();
  for (const SegmentSummary& segment : log.segments) bytes += segment.bytes;
  const bool at_once = options.check_at_once || bytes <= kQuickCheckBytes;
  if (at_once) {
    const ReplayPlan whole{std::make_shared<const Manifest>(manifest), log.cuts, log.state.last_index};
    CCR_TRY(scrub(folder, *image, whole, Pace::full_speed()));
    if (const protocol::Index end = last_epoch_end(log);
        options.check_at_once && end > manifest.earliest_snapshot())
      CCR_TRY(check_pages(folder, image, {whole.manifest, log.cuts, end}));
  }

  // Up to here no file has changed.
  if (log.unused) CCR_TRY(remove_file(folder.segment(*log.unused)));
  CCR_TRY(folder.tidy());
  const std::vector<SegmentNumber> merged = log.merged;
  std::shared_ptr<State> state =
      CCR_TRY(State::make({folder, std::move(lock), image, std::move(log), manifest.spec.image_bytes,
                           recovered.record && recovered.record->has_notaries()},
                          options));
  if (!options.merges_only_if_it_pays) CCR_TRY(state->supply.keep_spares(options.log_limit));
  for (const SegmentNumber number : merged) CCR_TRY(state->supply.retire(number));
  state->catalog.install(std::move(manifest));
  folder.disk->look();
  if (!at_once) state->check_in_background();
  if (!recovered.record || recovered.record->archives.empty()) state->merger.consider();  // or keep_log does
  return Opened{std::unique_ptr<Store>(new Store(std::move(state))), std::move(recovered)};
}

Result<> Store::destroy(const Path& directory) {
  const Folder folder{directory};
  Result<Fd> lock = folder.lock();
  if (!lock && lock.error().code == ENOENT) return {};
  if (!lock) return tl::unexpected(std::move(lock.error()));
  return folder.remove();
}

Store::Store(std::shared_ptr<State> state) : state_(std::move(state)) {}

Store::~Store() {
  state_->background.stop({"the store is closed", ECANCELED});
  state_->log.interrupt();
  state_->merger.consider();
}

Result<> Store::seed(const protocol::Checkpoint& start) {
  CCR_CHECK(state_->fill.has_value());
  state_->fill->seed(start);
  state_->log.start_at(start.position);
  return {};
}

Result<> Store::put(const image::BlockRun& run) {
  CCR_CHECK(state_->fill.has_value());
  CCR_TRY(state_->background.status());
  if (!run.encoded.empty()) CCR_TRY(state_->await_room());
  Pace small_pieces;
  return state_->fill->put(run, small_pieces);
}

Result<> Store::catch_up(Index index) {
  CCR_CHECK(state_->fill.has_value());
  state_->fill->catch_up(index);
  return {};
}

Result<> Store::finish() {
  CCR_CHECK(state_->fill.has_value());
  CCR_TRY(state_->background.status());
  Manifest manifest = CCR_TRY(state_->fill->finish());
  CCR_TRY(state_->await_log(manifest));
  CCR_TRY(state_->manifest.save(manifest));
  state_->catalog.install(std::move(manifest));
  state_->fill.reset();
  state_->merger.consider();
  return {};
}

void Store::cancel_fill() { state_->is_fill_cancelled = true; }

Ticket Store::accept_term(protocol::Term term) { return state_->log.accept_term(term); }
Ticket Store::append(const protocol::Entry& entry) { return state_->log.append(entry); }

// A fill may end before any batch says that the entries in its blocks stay. Until then they may have any.
Ticket Store::truncate(Index keep_through) {
  if (const ManifestPtr filled = state_->catalog.manifest(); !filled || keep_through < filled->exact_from)
    state_->background.stop(
        {fmt::format("its image has changes of entry {}, which was dropped", keep_through + 1)});
  return state_->log.truncate(keep_through);
}

void Store::release(Index index) { state_->log.release(index); }
void Store::save_record(const protocol::Record& record) { state_->record.save(record); }
void Store::flush() { state_->log.flush(); }
void Store::set_may_wait(bool may_wait) { state_->log.set_may_wait(may_wait); }

void Store::probe() {
  if (state_->probing.exchange(true)) return;
  state_->background.spawn("witness-probe", [state = state_.get()] {
    Result<> written = write_and_discard(state->folder.path);
    state->folder.disk->look();
    state->probing = false;
    return written || written.error().code == EIO || written.error().code == EROFS ? written : Result<>();
  });
}

bool Store::is_probing() const { return state_->probing; }

int Store::wake_fd() const { return state_->background.wake_fd(); }

Result<Ticket> Store::poll() {
  state_->background.clear_wake();
  state_->log.collect();
  CCR_TRY(state_->background.status());
  return state_->log.durable();
}

void Store::book_checkpoint(Index from, uint64_t bytes) { state_->merger.book_checkpoint(from, bytes); }

uint64_t Store::queued_bytes() const { return state_->log.queued_bytes(); }
bool Store::backlogged() const { return state_->merger.backlogged(); }
Wait Store::wait() const { return state_->merger.wait(); }
bool Store::could_free_room() const { return state_->merger.could_free_room(); }

std::optional<double> Store::merge_progress() const { return state_->merger.progress(); }

std::shared_ptr<Renewal> Store::take_renewal() { return state_->merger.take_renewal(); }

uint64_t Store::disk_bytes() const {
  return state_->image->disk_bytes() + state_->catalog.log_bytes() + state_->supply.spare_bytes();
}

// The rule of docs/sizing.md. journal/disk-budget.md derives it.
uint64_t Store::full_load_bytes(bool is_archived) const {
  constexpr uint64_t kImages = 3;
  constexpr uint64_t kSpareBytes = 512 * kMiB;
  return kImages * state_->catalog.stored_bytes() + kSpareBytes + (is_archived ? state_->log_limit : 0);
}

Index Store::exact_from() const {
  const ManifestPtr manifest = state_->catalog.manifest();
  return manifest ? manifest->exact_from : 0;
}

Hold Store::hold(Index index) {
  state_->catalog.add_hold(index);
  return {this, [weak = std::weak_ptr(state_), index](const void*) {
            if (const std::shared_ptr<State> state = weak.lock()) {
              state->catalog.remove_hold(index);
              state->merger.consider();
            }
          }};
}

void Store::keep_log(uint64_t reader, Index after) {
  state_->catalog.keep_log(reader, after, state_->log_limit);
  state_->merger.consider();
}

void Store::forget_readers_but(const std::set<uint64_t>& readers) {
  state_->catalog.forget_readers_but(readers);
  state_->merger.consider();
}

image::Doubt& Store::doubt() { return *state_->catalog.doubt(); }

void Store::clear_of_doubt(Index through) {
  doubt().clear(through);
  state_->merger.consider();
}

Result<StoredFiles> Store::files() const {
  CCR_TRY(state_->background.status());
  Durable durable = state_->catalog.durable();
  if (!durable.manifest) return fail("the witness is still being filled");
  return StoredFiles(state_->folder, state_->image, std::move(durable));
}

Result<std::unique_ptr<image::Snapshot>> Store::snapshot(Index index) {
  return snapshot(index, Pace::full_speed());
}

std::stop_token Store::readers_token() const { return state_->catalog.readers_token(); }

std::shared_ptr<Pace> Store::backup_pace() const {
  return {new BackupPace(state_->background, readers_token()),
          [state = state_](const Pace* pace) { delete pace; }};
}

Result<std::unique_ptr<image::Snapshot>> Store::snapshot(Index index, Pace& pace) {
  return take_snapshot(CCR_TRY(State::plan_reading(state_, index)), pace);
}

Result<std::unique_ptr<image::Snapshot>> Store::snapshot_to_compare(Index index, Pace& pace, Hold hold) {
  CopyToRead copy = CCR_TRY(State::plan_reading(state_, index));
  hold.reset();
  copy.plan.on_failed_check = std::bind_front(&image::Doubt::pass_over, state_->catalog.doubt());
  return take_snapshot(copy, pace);
}

Result<> Store::read_stored(Index index, Pace& pace, image::StoredSink& sink) {
  return read_as_stored(CCR_TRY(State::plan_reading(state_, index)), pace, sink);
}

Result<> Store::check(ScrubCursor& cursor, Pace& pace) const { return state_->check(cursor, pace); }

}  // namespace ccr::witness
