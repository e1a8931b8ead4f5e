// A witness's copy of one workload: an image and a log in a directory of its own. See
// docs/formats/witness.md.
//
// One event-loop thread makes the calls that do not block. They take effect in the order made. The store has
// a thread that tends the log, and, only while there is a merge, threads that fold the log into the image.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <vector>

#include "base/file.h"
#include "image/blocks.h"
#include "image/doubt.h"
#include "image/stored_copy.h"
#include "witness/async_writer.h"

namespace ccr::witness {

class DiskBudget;
class Pace;
class Renewal;
class StoredFiles;
struct ScrubCursor;

// Handing a write to another thread takes about this long, and now and then milliseconds.
inline constexpr Duration kHandOverTime = 75us;

struct Options {
  uint64_t log_limit = kGiB;  // a merge starts when the released log is between half of this and all
  OpenAsyncWriter open_async_writer = open_ring_writer;
  // While writes and their syncs take less than this, flush makes them itself. If the disk then stalls, so
  // does the caller. That suits a witness, which has nothing else to do.
  Duration quick_write{};
  bool check_at_once = false;  // open checks even a large copy whole, and replays its log
  // While the disk has room, the log may pass its limit, until a merge would free thrice what it writes.
  bool merges_only_if_it_pays = false;
  uint64_t least_log_to_renew = UINT64_MAX;  // a shorter one is always merged; see take_renewal
  bool may_merge = true;
  std::shared_ptr<DiskBudget> disk{};  // the host's; without it, the store knows of no other files
  // Memory that spares a replay its scratch files. Each call opens a MemoryLoan.
  std::function<std::function<bool(uint64_t)>()> borrow_memory{};
};

// What a store that should get no entries for now is waiting for. Either will free room on its disk.
enum class Wait : uint8_t {
  kNone,
  kForMerge,   // its own or a neighbour's
  kForReader,  // whose hold keeps its merges back
};

// What a copy held when its host stopped.
struct Recovered {
  protocol::Member member;
  protocol::Spec spec;
  std::optional<protocol::Record> record;   // the last one saved
  protocol::Term term = 0;                  // the highest accepted
  protocol::Position base;                  // the last durable release mark
  std::vector<protocol::Position> entries;  // all that follow it
};

// Counts from 1 at each create or open.
using Ticket = uint64_t;

// While a copy of this lives, no merge passes the index that it was taken for. It may outlive its store.
using Hold = std::shared_ptr<const void>;

class Store final : public image::BlockSink {
 public:
  struct Opened {
    std::unique_ptr<Store> store;
    Recovered recovered;
  };

  // These three block on the disk, and wait for the threads of a Store that was dropped just before.
  // `directory` must not exist before create. Open fails with code 0 or ENOENT if the fill had not finished
  // or the copy is damaged; damage deep in a large copy comes later, through poll. A damaged record counts as
  // none. Destroy makes the copy impossible to open before it frees anything.
  static Result<std::unique_ptr<Store>> create(const Path& directory, const protocol::Member& member,
                                               const protocol::Spec& spec, const Options& options);
  static Result<Opened> open(const Path& directory, const Options& options);
  static Result<> destroy(const Path& directory);

  // Does not wait for the disk. What was not yet durable may be lost. No other call may be running.
  ~Store() override;

  // The fill, from other threads. Seed must have returned before the first append.
  Result<> seed(const protocol::Checkpoint& start) override;
  Result<> put(const image::BlockRun& run) override;
  Result<> catch_up(protocol::Index index) override;
  // It waits until the log is durable up to exact_from, and fails if that gets no entry for 1 min.
  Result<> finish() override;
  void cancel_fill();  // ends that wait

  // From the event loop. None of these blocks, and nothing is written before the next flush.
  Ticket accept_term(protocol::Term term);
  Ticket append(const protocol::Entry& entry);       // must follow the last one
  Ticket truncate(protocol::Index keep_through);     // never below the release mark
  void release(protocol::Index index);               // rides on the next write; no merge passes it
  void save_record(const protocol::Record& record);  // durable soon, and needs no flush
  void flush();
  // False for a loop that has other work: then not even a quick write is made on it. True at first.
  void set_may_wait(bool may_wait);
  void probe();  // tries a write that changes no file; a disk that is broken or read-only fails the store
  bool is_probing() const;

  int wake_fd() const;    // readable when poll is due; later writes wait for that call
  Result<Ticket> poll();  // everything up to this ticket is durable; an error is final

  // Keeps room for a merge to a checkpoint of that size, from that entry on and until the next call.
  void book_checkpoint(protocol::Index from, uint64_t bytes);

  uint64_t queued_bytes() const;  // appended and not yet durable
  uint64_t disk_bytes() const;
  uint64_t full_load_bytes(bool is_archived) const;  // the room in which it never slows its guest
  // Before this entry the image is not of one moment. The log has it, and may not be cut below it.
  protocol::Index exact_from() const;
  bool backlogged() const;       // the merge is behind: slow the guest. wake_fd fires when this ends.
  Wait wait() const;             // wake_fd fires when this changes
  bool could_free_room() const;  // a store that has failed does so once it is opened again
  std::optional<double> merge_progress() const;  // from 0 to 1, while there is one
  // Null unless it wants a fresh image in place of a merge. wake_fd fires when it does. Any thread may fill
  // the result, and must drop it in any case. The store merges after all if it was not filled.
  std::shared_ptr<Renewal> take_renewal();

  // From any thread. Hold does not block. Take it before releasing past `index`, or it may come too late.
  Hold hold(protocol::Index index);
  // For an archive: the same, until that reader's next call, or until a log limit of entries follows.
  void keep_log(uint64_t reader, protocol::Index after);
  void forget_readers_but(const std::set<uint64_t>& readers);
  // While it is open, merges are put off and snapshots fail, but the store goes on.
  image::Doubt& doubt();
  void clear_of_doubt(protocol::Index through);  // a merge then takes those checks out of the log
  Result<StoredFiles> files() const;             // as they are now; does not block
  // The copy as of a durable epoch end that no merge has passed. Blocks. The result may outlive the store,
  // but may need its files. Any other index fails with ERANGE.
  Result<std::unique_ptr<image::Snapshot>> snapshot(protocol::Index index);
  // The same at `pace`, which must outlive it. An error of that counts as damage, unless it is ECANCELED.
  Result<std::unique_ptr<image::Snapshot>> snapshot(protocol::Index index, Pace& pace);
  // The same, and it goes on past a check that puts the copy in doubt. It ends the hold once it has its
  // files.
  Result<std::unique_ptr<image::Snapshot>> snapshot_to_compare(protocol::Index index, Pace& pace,
                                                               Hold hold = {});
  // Gives the blocks and entries from which such a snapshot would be made. It tests their checksums, but no
  // page.
  Result<> read_stored(protocol::Index index, Pace& pace, image::StoredSink& sink);
  // For a reader that may take long, and begins now. It must end once this stops: the disk needs what it
  // keeps.
  std::stop_token readers_token() const;
  // One small request at a time. It fails once the store, or that token, has stopped.
  std::shared_ptr<Pace> backup_pace() const;
  Result<> check(ScrubCursor& cursor, Pace& pace) const;  // as scrub_slice

 private:
  struct State;
  explicit Store(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
};

}  // namespace ccr::witness
