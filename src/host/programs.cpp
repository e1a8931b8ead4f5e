#include "host/programs.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <random>

#include "base/hash.h"
#include "base/mapping.h"
#include "control/client.h"
#include "host/services.h"

namespace ccr::host {
namespace {

constexpr Duration kIdleAfter = 10min;
constexpr Duration kLeastRest = 10s;
constexpr Duration kRetryInterval = 1s;
constexpr int kRestPerByteNs = 100;  // 10 MB/s
constexpr size_t kMaxHostsAsked = 8;
constexpr Duration kHoldUnusedFor = 10s;

Path path_of(const Fd& memory) { return fmt::format("/proc/{}/fd/{}", ::getpid(), memory.get()); }

tl::unexpected<Error> mismatch(const Path& path) { return fail("{} does not match its hash", path.string()); }

Result<> compare(const Path& path, ByteView program) {
  const Fd file = CCR_TRY(open_file(path, O_RDONLY | O_NONBLOCK));
  struct stat status{};
  if (::fstat(file.get(), &status) != 0) return fail_errno("cannot read {}", path.string());
  if (std::cmp_not_equal(status.st_size, program.size())) return mismatch(path);
  Bytes piece;
  for (size_t done = 0; done < program.size(); done += piece.size()) {
    piece.resize(std::min<size_t>(program.size() - done, kMiB));
    if (const Result<> read = read_at(file.get(), piece, done); !read)
      return fail("{}: {}", path.string(), read.error().message);
    if (!std::ranges::equal(piece, program.subspan(done, piece.size()))) return mismatch(path);
  }
  return {};
}

}  // namespace

// Linux runs no file that is open for writing, but a memfd's own descriptor and its mappings do not count.
struct Programs::InMemory {
  Fd file;
  Mapping bytes;
  copy::MemoryBudget::Booking booking;
};

Path Programs::file_of(const std::string& hash) const { return services_.programs_folder() / hash; }

Result<Blob> Programs::read(const std::string& hash) {
  const Path path = file_of(hash);
  const std::optional<Blob> held = recall(hash);
  if (held) CCR_TRY(compare(path, held->view()));
  Blob program = held ? *held : CCR_TRY(read_anew(hash));
  std::error_code error;
  if ((std::filesystem::status(path, error).permissions() & std::filesystem::perms::owner_exec) ==
      std::filesystem::perms::none) {
    return fail("{} is not executable", path.string());
  }
  return program;
}

Result<Blob> Programs::read_anew(const std::string& hash) {
  const std::lock_guard lock(reading_);
  if (const std::optional<Blob> held = recall(hash))
    return compare(file_of(hash), held->view()).map([&] { return *held; });
  Bytes program = CCR_TRY(read_file(file_of(hash), control::kMaxProgramSize));
  if (sha256_hex(program) != hash) return mismatch(file_of(hash));
  Result<Blob> held = hold(hash, program);
  return held ? held : Blob(std::move(program));  // the file serves meanwhile, and each scrub tries again
}

Result<> Programs::store(const std::string& hash, ByteView program) const {
  return replace_file(file_of(hash), program, S_IRWXU);
}

Result<Blob> Programs::load(const protocol::Spec& spec) {
  const std::string& hash = spec.program_hash;
  std::unique_lock mending(mending_, std::defer_lock);
  Result<Blob> own = read(hash);
  if (!own && !recall(hash)) {
    mending.lock();
    own = read(hash);
  }
  if (own) {
    set_file_problem(hash, "");
    return own;
  }
  const std::optional<Blob> held = recall(hash);
  const Result<Blob> spare =
      held ? *held : fetch(spec).map([](Bytes bytes) { return Blob(std::move(bytes)); });
  const Result<> stored = spare.and_then([&](const Blob& program) { return store(hash, program.view()); });
  const std::string problem =
      stored ? "" : fmt::format("{}, and {}", own.error().message, stored.error().message);
  const Result<Blob> kept = held || !spare ? spare : hold(hash, spare->view());
  if (!stored && !kept) return fail("{}", problem);
  set_file_problem(hash, problem);
  if (stored) spdlog::warn("{}: fetched its program again: {}", spec.name, own.error().message);
  return kept ? kept : spare;
}

Result<Blob> Programs::bytes_of(const protocol::Spec& spec) {
  const std::optional<Blob> held = recall(spec.program_hash);
  return held ? *held : load(spec);
}

Result<Bytes> Programs::copy_of(const protocol::Spec& spec) {
  const Blob program = CCR_TRY(bytes_of(spec));
  return Bytes(program.view().begin(), program.view().end());
}

Result<Blob> Programs::hold(const std::string& hash, ByteView program) {
  Fd file = CCR_TRY(keep_program_in_memory(program));
  Mapping bytes = CCR_TRY(Mapping::map(file.get(), program.size()));
  auto fresh = std::make_shared<const InMemory>(
      InMemory{std::move(file), std::move(bytes), services_.memory.book(program.size())});
  std::unique_lock lock(mutex_);
  held_.try_emplace(hash, Held{std::move(fresh), Clock::now()});
  lock.unlock();
  return recall(hash).value();
}

std::optional<Blob> Programs::recall(const std::string& hash) {
  const std::lock_guard lock(mutex_);
  const auto held = held_.find(hash);
  if (held == held_.end()) return std::nullopt;
  held->second.last_used = Clock::now();
  const Mapping& bytes = held->second.program->bytes;
  return Blob(held->second.program, {bytes.data(), bytes.size()});
}

void Programs::set_file_problem(const std::string& hash, std::string problem) {
  const std::lock_guard lock(mutex_);
  if (const auto held = held_.find(hash); held != held_.end()) held->second.file_problem = std::move(problem);
}

std::string Programs::file_problem(const std::string& hash) const {
  const std::lock_guard lock(mutex_);
  return held_.contains(hash) ? held_.at(hash).file_problem : "";
}

Path Programs::sound_path(const std::string& hash) const {
  const std::lock_guard lock(mutex_);
  const auto held = held_.find(hash);
  return held == held_.end() || held->second.file_problem.empty() ? file_of(hash)
                                                                  : path_of(held->second.program->file);
}

// The hosts of the record come first. Any other may have held a copy once.
Result<Bytes> Programs::fetch(const protocol::Spec& spec) const {
  const std::vector<protocol::Member> members =
      CCR_TRY(services_.directory.lookup(spec.name, spec.id)).record.members();
  std::vector<directory::HostInfo> hosts = CCR_TRY(services_.directory.hosts());
  std::erase_if(hosts,
                [&](const auto& host) { return host.name == services_.options.name || host.roles.empty(); });
  std::ranges::shuffle(hosts, std::mt19937_64(random_id()));
  std::ranges::partition(hosts, [&](const auto& host) {
    return std::ranges::count(members, host.name, &protocol::Member::host) > 0;
  });
  hosts.resize(std::min(hosts.size(), kMaxHostsAsked));
  for (const directory::HostInfo& host : hosts) {
    Result<Bytes> program = control::Client(services_.security, host.address, services_.workers.stop_token())
                                .program(spec.program_hash);
    if (program) return program;
  }
  return fail("no other host gave a sound one");
}

void Programs::scrub(const std::vector<protocol::Spec>& in_use) {
  std::unique_lock lock(mutex_);
  std::map<std::string, Use> uses;
  for (const protocol::Spec& spec : in_use)
    uses[spec.program_hash] = in_use_ ? (*in_use_)[spec.program_hash] : Use{};
  in_use_ = uses;
  for (auto& [hash, held] : held_) {
    if (uses.contains(hash)) held.last_used = Clock::now();
  }
  std::erase_if(held_, [](const auto& one) { return Clock::now() - one.second.last_used >= kHoldUnusedFor; });
  lock.unlock();
  for (const protocol::Spec& spec : in_use) {
    Use& use = uses[spec.program_hash];
    if (Clock::now() < use.next_check) continue;
    const Result<Blob> program = load(spec);
    const std::string problem = program ? file_problem(spec.program_hash) : program.error().message;
    if (problem.empty()) {
      use = {Clock::now() + std::max(kLeastRest, Duration(program->size() * kRestPerByteNs))};
    } else {
      use.next_check = Clock::now() + kRetryInterval;
      use.fault = {.host = services_.options.name,
                   .path = file_of(spec.program_hash),
                   .problem = problem,
                   .record = protocol::Record{.spec = spec, .version = 0}};
    }
  }
  lock.lock();
  in_use_ = std::move(uses);
}

std::vector<control::UnusableCopy> Programs::unusable() {
  const std::lock_guard lock(mutex_);
  std::vector<control::UnusableCopy> found;
  if (!in_use_) return found;
  for (const auto& [hash, use] : *in_use_) {
    if (use.fault) found.push_back(*use.fault);
  }
  return found;
}

void Programs::touch(const std::string& hash) const {
  ::utimensat(AT_FDCWD, file_of(hash).c_str(), nullptr, 0);
}

std::vector<Path> Programs::idle() {
  std::vector<Path> files = list_directory(services_.programs_folder()).value_or(std::vector<Path>());
  std::erase_if(files, [&](const Path& file) {
    std::error_code error;
    const auto written = std::filesystem::last_write_time(file, error);
    return error || std::chrono::file_clock::now() - written < kIdleAfter ||
           !is_sha256_hex(draft_of(file).value_or(file).filename());
  });
  const std::lock_guard lock(mutex_);
  std::erase_if(files, [&](const Path& file) { return !in_use_ || in_use_->contains(file.filename()); });
  return files;
}

}  // namespace ccr::host
