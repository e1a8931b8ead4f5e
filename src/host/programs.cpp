#include "host/programs.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <random>

#include "base/hash.h"
#include "control/client.h"
#include "host/services.h"

namespace ccr::host {
namespace {

constexpr Duration kIdleAfter = 10min;
constexpr Duration kLeastRest = 10s;
constexpr Duration kRetryInterval = 1s;
constexpr int kRestPerByteNs = 100;  // 10 MB/s
constexpr size_t kMaxHostsAsked = 8;

}  // namespace

Result<Bytes> Programs::read(const std::string& hash) const {
  const Path path = services_.program_path(hash);
  Bytes program = CCR_TRY(read_file(path, control::kMaxProgramSize));
  if (sha256_hex(program) != hash) return fail("{} does not match its hash", path.string());
  std::error_code error;
  if ((std::filesystem::status(path, error).permissions() & std::filesystem::perms::owner_exec) ==
      std::filesystem::perms::none) {
    return fail("{} is not executable", path.string());
  }
  return program;
}

Result<> Programs::store(const std::string& hash, ByteView program) const {
  return replace_file(services_.program_path(hash), program, S_IRWXU);
}

Result<Bytes> Programs::load(const protocol::Spec& spec) {
  Result<Bytes> own = read(spec.program_hash);
  if (own) return own;
  Result<Bytes> fetched = fetch(spec);
  const Result<> stored =
      fetched.and_then([&](const Bytes& program) { return store(spec.program_hash, program); });
  if (!stored) return fail("{}, and {}", own.error().message, stored.error().message);
  spdlog::warn("{}: fetched its program again: {}", spec.name, own.error().message);
  return fetched;
}

// The hosts of the record come first. Any other may have held a copy once.
Result<Bytes> Programs::fetch(const protocol::Spec& spec) const {
  const std::vector<protocol::Member> members =
      CCR_TRY(services_.directory.lookup(spec.name, spec.id)).record.members();
  std::vector<directory::HostInfo> hosts = CCR_TRY(services_.directory.hosts());
  std::erase_if(hosts, [&](const auto& host) { return host.name == services_.options.name; });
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
  lock.unlock();
  for (const protocol::Spec& spec : in_use) {
    Use& use = uses[spec.program_hash];
    if (Clock::now() < use.next_check) continue;
    if (const Result<Bytes> program = load(spec)) {
      use = {Clock::now() + std::max(kLeastRest, Duration(program->size() * kRestPerByteNs))};
    } else {
      use.next_check = Clock::now() + kRetryInterval;
      use.fault = {.host = services_.options.name,
                   .path = services_.program_path(spec.program_hash),
                   .problem = program.error().message,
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
  ::utimensat(AT_FDCWD, services_.program_path(hash).c_str(), nullptr, 0);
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
