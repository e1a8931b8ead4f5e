#include "witness/store.h"

#include <sys/eventfd.h>
#include <sys/stat.h>

#include "base/priority.h"
#include "witness/fill.h"
#include "witness/log_writer.h"
#include "witness/record_file.h"

namespace ccr::witness {
namespace {

using protocol::Index;

constexpr size_t kSnapshotThreads = 8;
constexpr uint64_t kQuickCheckBytes = 32 * kMiB;  // a larger copy is checked whole only after it has opened

class StoredSnapshot final : public image::Snapshot {
 public:
  StoredSnapshot(const Folder& folder, std::shared_ptr<const ImageFile> image, ReplayPlan plan)
      : replay_(folder, std::move(image), std::move(plan), Pace::full_speed()) {}

  Result<> read_log() { return replay_.read_log(); }
  const protocol::Checkpoint& checkpoint() const override { return replay_.checkpoint(); }
  Result<> walk(const Visit& visit) override {
    return replay_.read_blocks(Replay::Blocks::kStored, kSnapshotThreads,
                               [&](BlockNumber block, const uint8_t* contents) {
                                 return contents != nullptr ? visit(block, contents) : Result<>();
                               });
  }

 private:
  Replay replay_;
};

// Tests every checksum that a restore would depend on.
Result<> scrub(const Folder& folder, const ImageFile& image, const ReplayPlan& plan, Pace& pace) {
  CCR_TRY(read_entries(folder, plan.range(), pace, [](const protocol::Entry&) { return Result<>(); }));
  AlignedBuffer buffer;
  for (const auto& [block, extent] : plan.manifest->blocks) CCR_TRY(image.read(block, extent, buffer, pace));
  return {};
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
  };

  static Result<std::shared_ptr<State>> make(Parts parts, const Options& options) {
    Fd event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    if (!event) return fail_errno("cannot create an eventfd");
    auto state = std::make_shared<State>(std::move(parts), options, std::move(event));
    state->background.set_owner(state);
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
        lock(std::move(parts.lock)),
        image(std::move(parts.image)),
        background(std::move(event)),
        record(folder, background),
        catalog(parts.log),
        supply(folder, options.log_limit, background),
        merger(folder, options.log_limit, parts.image_bytes, image, catalog, supply, background),
        log(folder.copy, std::move(parts.log), supply, catalog, merger, background,
            options.open_async_writer) {}

  Result<> check_whole_copy() {
    ReplayPlan plan = catalog.plan_scrub();
    if (plan.manifest->stored_bytes() + catalog.log_bytes() <= kQuickCheckBytes) {
      return scrub(folder, *image, plan, Pace::full_speed());
    }
    background.spawn("witness-scrub", [this, whole = std::move(plan)] {
      lower_priority();
      GentlePace pace(background);
      return scrub(folder, *image, whole, pace);
    });
    return {};
  }

  const Folder folder;
  const Fd lock;
  const std::shared_ptr<ImageFile> image;
  Background background;
  RecordFile record;
  Catalog catalog;
  SegmentSupply supply;
  Merger merger;
  LogWriter log;
  std::optional<Fill> fill;
};

Result<std::unique_ptr<Store>> Store::create(const Path& directory, const protocol::Member& member,
                                             const protocol::Spec& spec, const Options& options) {
  if (spec.image_bytes > kMaxImageBytes) return fail("an image of {} bytes is too large", spec.image_bytes);
  CCR_TRY(make_new_directory(directory));
  Result<std::shared_ptr<State>> state = State::make_empty({directory, member.id}, spec.image_bytes, options);
  if (!state) {
    std::ignore = destroy(directory);  // the first error is the one to report
    return tl::unexpected(std::move(state.error()));
  }
  (*state)->fill.emplace(member, spec, (*state)->image);
  return std::unique_ptr<Store>(new Store(std::move(*state)));
}

Result<Store::Opened> Store::open(const Path& directory, const Options& options) {
  Folder folder{directory};
  Fd lock = CCR_TRY(folder.lock());
  Manifest manifest = CCR_TRY(Manifest::load(folder));
  folder.copy = manifest.member.id;
  CCR_TRY(folder.tidy());
  const std::shared_ptr<ImageFile> image = CCR_TRY(ImageFile::open(folder, manifest));
  LogEnd log = CCR_TRY(recover_log(folder, manifest.log_start, manifest.checkpoint.position));

  Recovered recovered{manifest.member, manifest.spec,      std::nullopt,
                      log.state.term,  log.state.released, {log.unreleased.begin(), log.unreleased.end()}};
  const std::vector<SegmentNumber> merged = log.merged;
  std::shared_ptr<State> state = CCR_TRY(
      State::make({folder, std::move(lock), image, std::move(log), manifest.spec.image_bytes}, options));
  recovered.record = CCR_TRY(state->record.load());
  for (const SegmentNumber number : merged) CCR_TRY(state->supply.retire(number));
  state->catalog.install(std::move(manifest));
  CCR_TRY(state->check_whole_copy());
  state->merger.consider();
  return Opened{std::unique_ptr<Store>(new Store(std::move(state))), std::move(recovered)};
}

Result<> Store::destroy(const Path& directory) {
  const Folder folder{directory};
  Result<Fd> lock = folder.lock();
  if (!lock && lock.error().code == ENOENT) return {};
  if (!lock) return tl::unexpected(std::move(lock.error()));
  CCR_TRY(remove_file(folder.manifest()));
  CCR_TRY(sync_directory(directory));
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  if (error) return fail("cannot remove {}: {}", directory.string(), error.message());
  return {};
}

Store::Store(std::shared_ptr<State> state) : state_(std::move(state)) {}

Store::~Store() {
  state_->background.stop({"the store is closed"});
  state_->log.interrupt();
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
  return state_->fill->put(run);
}

Result<> Store::catch_up(Index index) {
  CCR_CHECK(state_->fill.has_value());
  state_->fill->catch_up(index);
  return {};
}

Result<> Store::finish() {
  CCR_CHECK(state_->fill.has_value());
  CCR_TRY(state_->background.status());
  state_->catalog.install(CCR_TRY(state_->fill->finish(state_->folder)));
  state_->fill.reset();
  state_->merger.consider();
  return {};
}

Ticket Store::accept_term(protocol::Term term) { return state_->log.accept_term(term); }
Ticket Store::append(const protocol::Entry& entry) { return state_->log.append(entry); }
Ticket Store::truncate(Index keep_through) { return state_->log.truncate(keep_through); }
void Store::release(Index index) { state_->log.release(index); }
void Store::save_record(const protocol::Record& record) { state_->record.save(record); }
void Store::flush() { state_->log.flush(); }

int Store::wake_fd() const { return state_->background.wake_fd(); }

Result<Ticket> Store::poll() {
  state_->background.clear_wake();
  state_->log.collect();
  CCR_TRY(state_->background.status());
  return state_->log.durable();
}

uint64_t Store::queued_bytes() const { return state_->log.queued_bytes(); }
bool Store::backlogged() const { return state_->merger.backlogged(); }

uint64_t Store::disk_bytes() const {
  return state_->image->size() + state_->catalog.log_bytes() + state_->supply.spare_bytes();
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

Result<std::unique_ptr<image::Snapshot>> Store::snapshot(Index index) {
  auto snapshot = std::make_unique<StoredSnapshot>(state_->folder, state_->image,
                                                   CCR_TRY(state_->catalog.plan_snapshot(index)));
  CCR_TRY(snapshot->read_log());
  if (snapshot->checkpoint().position.ends_epoch == 0) return fail("entry {} does not end an epoch", index);
  return snapshot;
}

}  // namespace ccr::witness
