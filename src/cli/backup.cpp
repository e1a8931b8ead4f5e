// `ccr backup`.
#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <thread>

#include "backup/encryption.h"
#include "base/hash.h"
#include "base/json.h"
#include "base/units.h"
#include "cli/archive_flags.h"
#include "cli/backup_link.h"
#include "cli/cases.h"
#include "cli/command.h"
#include "cli/halt.h"
#include "cli/rivals.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using backup::Reply;

// The sync of a witness on the same disk waits for all that was written before it, and replies wait for that.
// So the file goes to the disk in small pieces, one at a time (journal/backups.md).
constexpr size_t kPieceSize = 128 * kKiB;
constexpr std::string_view kDraftExtension = ".ccr-draft";  // no whole backup has it

// The kernel must follow it too, since it refuses links that another user may have planted.
Result<Path> follow_link(const Path& link) {
  std::error_code error;
  Path file = std::filesystem::canonical(link, error);
  if (!error && std::filesystem::equivalent(link, file, error)) return file;
  return fail("{} is a link that leads to no file; name the file itself", link.string());
}

// Whatever else has that name may be a key, a secret or the only copy of something. An empty file is what
// mktemp leaves.
Result<> check_replaceable(const Path& path) {
  std::error_code ignored;
  if (!std::filesystem::exists(path, ignored) || std::filesystem::is_empty(path, ignored)) return {};
  const Fd file = CCR_TRY(open_file(path, O_RDONLY));
  std::array<uint8_t, backup::kPlainMagic.size()> magic{};
  if (read_at(file.get(), magic, 0) &&
      (as_text(magic) == backup::kPlainMagic || as_text(magic) == backup::kEncryptedMagic))
    return {};
  return fail("{} is not a ccr backup, so it is not replaced; name another file, or remove it",
              path.string());
}

// Which file has that name, if any.
std::pair<ino_t, time_t> identity_of(const Path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {};
  return {status.st_ino, status.st_mtim.tv_sec * std::nano::den + status.st_mtim.tv_nsec};
}

// A backup that runs has its draft locked.
void remove_abandoned_drafts(const Path& target) {
  const Path folder = std::filesystem::absolute(target).parent_path();
  for (const Path& path : list_directory(folder).value_or(std::vector<Path>())) {
    if (path.extension() != kDraftExtension || path.stem().stem() != target.filename()) continue;
    const Result<Fd> draft = open_file(path, O_WRONLY | O_NOFOLLOW | O_NONBLOCK);
    if (draft && ::flock(draft->get(), LOCK_EX | LOCK_NB) == 0) ::unlink(path.c_str());
  }
}

// Standard output, or a draft that takes the file's name only once it is whole and on disk.
class Target {
 public:
  Target(Path path, std::stop_token stop) : path_(std::move(path)), stop_(std::move(stop)) {}
  Target(const Target&) = delete;
  ~Target() {
    if (file_) ::unlink(draft_.c_str());
  }

  bool is_stream() const { return path_ == "-"; }

  Result<> open() {
    if (is_stream()) return ::isatty(STDOUT_FILENO) != 0 ? fail("standard output is a terminal") : Result<>();
    std::error_code ignored;
    if (const auto status = std::filesystem::status(path_, ignored);
        exists(status) && !is_regular_file(status))
      return fail("{} is not a regular file; give - to write to a pipe", path_.string());
    if (std::filesystem::is_symlink(path_, ignored)) path_ = CCR_TRY(follow_link(path_));
    if (path_.extension() == kDraftExtension)
      return fail("only unfinished backups end with {}; choose another name", kDraftExtension);
    CCR_TRY(check_replaceable(path_));
    replaced_ = identity_of(path_);
    remove_abandoned_drafts(path_);
    draft_ = fmt::format("{}.{:x}{}", path_.string(), random_id(), kDraftExtension);
    file_ = CCR_TRY(open_file(draft_, O_WRONLY | O_CREAT | O_EXCL));
    ::flock(file_.get(), LOCK_EX);  // where there are no locks, no draft is removed
    return {};
  }

  Result<> write(ByteView bytes) {
    if (is_stream()) return write_stream(bytes);
    while (!bytes.empty()) {
      const size_t part = std::min(bytes.size(), kPieceSize - size_ % kPieceSize);
      if (!write_at(file_.get(), bytes.first(part), size_))
        return fail_errno("cannot write {}", path_.string());
      bytes = bytes.subspan(part);
      size_ += part;
      if (size_ % kPieceSize == 0) CCR_TRY(write_out_last_piece());
    }
    return {};
  }

  Result<> commit() {
    if (is_stream()) return {};
    CCR_TRY(sync());
    const Path folder = std::filesystem::absolute(path_).parent_path();
    const Fd locked = CCR_TRY(open_file(folder, O_RDONLY | O_DIRECTORY));
    // Another backup holds it only for a moment. One that lasts is the operator's, to keep backups apart.
    for (int tries = 0; tries < 50 && ::flock(locked.get(), LOCK_EX | LOCK_NB) != 0; ++tries)
      std::this_thread::sleep_for(20ms);
    CCR_TRY(check_replaceable(path_));
    if (const auto present = identity_of(path_); present.first != 0 && present != replaced_) {
      return fail("another backup has been written to {} meanwhile, and may be newer, so it is not replaced",
                  path_.string());
    }
    if (::rename(draft_.c_str(), path_.c_str()) != 0) return fail_errno("cannot write {}", path_.string());
    return sync_directory(folder);
  }

 private:
  Result<> sync() const {
    return ::fdatasync(file_.get()) == 0 ? Result<>() : fail_errno("cannot write {}", path_.string());
  }

  Result<> write_out_last_piece() const {
    const auto start = static_cast<off_t>(size_ - kPieceSize);
    if (::sync_file_range(file_.get(), start, kPieceSize, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0) return {};
    return fail_errno("cannot write {}", path_.string());
  }

  Result<> write_stream(ByteView bytes) const {
    while (!bytes.empty()) {
      CCR_TRY(await_descriptor(STDOUT_FILENO, POLLOUT, stop_));
      const ssize_t count = ::write(STDOUT_FILENO, bytes.data(), std::min<size_t>(bytes.size(), PIPE_BUF));
      if (count < 0) return fail_errno("cannot write to standard output");
      bytes = bytes.subspan(count);
    }
    return {};
  }

  Path path_;
  Path draft_;
  std::pair<ino_t, time_t> replaced_;
  std::stop_token stop_;
  Fd file_;
  uint64_t size_ = 0;
};

// Once etcd has gone back, only the hosts can tell which witness is the last one, and whose the name is.
Result<protocol::Record> last_record(const Cluster& cluster, const protocol::Lookup& stored) {
  if (!has_gone_back(stored)) return stored.record;
  const std::vector<Case> cases = CCR_TRY(gather_cases(cluster));
  const Case* found = find_case(cases, stored.record.spec.id);
  if (found == nullptr) return fail("it has been deleted");
  Result<protocol::Record> safe =
      judge_rivals(*found, cases, false).and_then([&](const Standing& standing) -> Result<protocol::Record> {
        if (standing.gives_way) return fail("{} looks deleted", found->describe());
        return find_safe_record(found->evidence);
      });
  if (!safe) return fail("etcd has gone back, and `ccr recover` would say: {}", safe.error().message);
  return safe;
}

// W5. The far one goes first, since reading slows a disk. In a dispute, one that was filled since goes last.
Result<protocol::Member> choose_witness(const Cluster& cluster, const protocol::Lookup& stored,
                                        const protocol::Record& record) {
  std::vector<protocol::Member> witnesses = record.witnesses();
  if (!stored.awaited.empty()) return fail("{}", describe_awaited_notaries(stored.awaited));
  if (witnesses.empty()) return fail("it has no witness; see `ccr status`");
  if (!record.has_notaries()) return witnesses.front();
  std::ranges::sort(witnesses, std::greater(), [&](const protocol::Member& one) {
    return std::pair(std::ranges::count(record.dispute.agreeing, one.id), one.host != record.primary.host);
  });
  for (const protocol::Member& witness : witnesses) {
    const auto is_as_recorded = [&](const control::CopyReport& copy) {
      return copy.member.id == witness.id && copy.member.boot == witness.boot && copy.complete;
    };
    const Result<control::HostReport> report = cluster.host(witness.address).report(record.spec.id);
    if (report && witness.id != record.distrusted && std::ranges::any_of(report->copies, is_as_recorded))
      return witness;
  }
  if (record.distrusted != 0) return fail("its witness lacks replies that clients have received");
  const Evidence evidence = CCR_TRY(gather_case(cluster, stored)).evidence;
  for (const CopyAnswer* copy : CCR_TRY(trusted_replicas(evidence, record))) {
    if (copy->member.role == protocol::Role::kWitness) return copy->member;
  }
  return fail("no witness is known to have all replies; see `ccr status`");
}

class BackupCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "backup", "Write a workload's program and state to one file",
                    "  ccr backup book book.ccr\n  ccr backup book - | ssh vault 'cat > book.ccr'");
    required(add_name(*app, "WORKLOAD", name_, "Its name"));
    required(add_path(*app, "FILE", path_, "FILE", "Where to write it; - is standard output"));
    add_key_file(*app, key_file_);
    return app;
  }

  // Before its number goes to a socket of this process.
  Result<> prepare() override {
    return path_ == "-" && ::fcntl(STDOUT_FILENO, F_GETFD) < 0 ? fail("standard output is closed")
                                                               : Result<>();
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    const std::optional<backup::Key> key = CCR_TRY(backup::Key::load(key_file_));
    const protocol::Spec spec = CCR_TRY(cluster.find(name_)).spec;
    protocol::Lookup stored = CCR_TRY(cluster.notaries->lookup(spec));
    if (stored.record.is_halted_by_guest() && !stored.predates_restore()) {
      CCR_TRY(renew_witness(cluster, stored.record));
      stored = CCR_TRY(cluster.notaries->lookup(spec));
    }
    const Result<protocol::Record> record = last_record(cluster, stored);
    const Result<protocol::Member> witness =
        record.and_then([&](const protocol::Record& last) { return choose_witness(cluster, stored, last); });
    if (!witness) return fail("cannot back up {}: {}", name_, witness.error().message);
    if (!stored.record.halted.empty())
      note(fmt::format("warning: {} is halted: {}", name_, stored.record.halted));
    if (record->dispute.open) {
      note(fmt::format("warning: `ccr verify` found that the copies of {} differ, and this is the witness's",
                       name_));
    }
    const uint64_t floor = record->generation == stored.record.generation ? stored.floor : 0;
    Json request{{"copy", witness->id}, {"floor", floor}};
    if (record->has_notaries()) request["boot"] = witness->boot;
    Target target(path_, cluster.stop);
    CCR_TRY(target.open());
    backup::Encryptor encryptor(key, std::bind_front(&Target::write, &target));
    const Result<> fetched =
        with_backup_link(cluster, witness->address, backup::kTakePurpose, [&](net::BlockingLink& link) {
          return link.send_json(request).and_then([&] { return fetch(link, encryptor); });
        });
    if (!fetched)
      return fail("cannot back up {} from its witness on {}: {}", name_, witness->host,
                  fetched.error().message);
    CCR_TRY(target.commit());
    const std::string outcome = fmt::format("backed up at epoch {}, in {}", epoch_, format_size(size_));
    cluster.log_event(name_, outcome);
    target.is_stream() ? note(name_ + " is " + outcome) : say("{} is {}", name_, outcome);
    return {};
  }

  // What is written is also read as a restore would read it.
  Result<> fetch(net::BlockingLink& link, backup::Encryptor& target) {
    backup::FileReader reader(backup::receive_file(link, [&](const backup::Received& piece) -> Result<> {
      if (piece.kind == Reply::kBytes) {
        size_ += piece.body.size();
        return target.write(piece.body);
      }
      show_progress(fmt::format("{}: {}% read, {} written", name_, Reader(piece.body).fixed<uint8_t>(),
                                format_size(size_)));
      return {};
    }));
    epoch_ = CCR_TRY(reader.read_head()).description.epoch;
    while (CCR_TRY(reader.next_block())) continue;
    return target.finish();
  }

  std::string name_;
  Path path_;
  Path key_file_;
  uint64_t epoch_ = 0;
  uint64_t size_ = 0;
};

}  // namespace

std::unique_ptr<Command> backup_command() { return std::make_unique<BackupCommand>(); }

}  // namespace ccr::cli
