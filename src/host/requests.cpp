#include "host/requests.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "base/units.h"
#include "host/admission.h"
#include "host/verify.h"

namespace ccr::host {
namespace {

using protocol::Role;

constexpr uint64_t kMaxResyncs = 4;  // the first end sooner, and the live copies here are disturbed less
constexpr Duration kKeepUnusedProgram = 10min;

bool is_holding(const control::CopyReport& report) {
  return report.primary && report.primary->state == control::State::kHolding;
}

}  // namespace

bool Requests::has_program(const std::string& hash) {
  // Touching it keeps it from being removed before its copy exists.
  return ::utimensat(AT_FDCWD, services_.program_path(hash).c_str(), nullptr, 0) == 0;
}

Result<> Requests::store_program(const std::string& hash, ByteView program) {
  return replace_file(services_.program_path(hash), program, S_IRWXU);
}

void Requests::remove_unused_programs() {
  const std::vector<CopyRef> copies = copies_.list();
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(services_.programs_folder(), ignored)) {
    const auto uses_it = [&](const CopyRef& copy) {
      return copy.spec().program_hash == file.path().filename();
    };
    if (std::chrono::file_clock::now() - file.last_write_time(ignored) < kKeepUnusedProgram) continue;
    if (std::ranges::none_of(copies, uses_it)) std::filesystem::remove(file.path(), ignored);
  }
}

Result<> Requests::admit(const control::Admission& admission, const std::function<bool()>& caller_gone) {
  if (admission.member.role == Role::kWitness) {
    const directory::HostInfo host = describe_host();
    if (host.disk_used + kLeastFreeDisk > host.disk_capacity) {
      return fail("its disk is full: {} of {} are taken", format_size(host.disk_used),
                  format_size(host.disk_capacity));
    }
  }
  std::unique_lock turn(turn_mutex_, std::defer_lock);
  if (admission.member.role == Role::kStandby && !admission.exposed) {
    turn.lock();
    if (describe_host().resyncs >= kMaxResyncs)
      return tl::unexpected(Error{"it is busy with resyncs", EBUSY});
  }
  return host::admit(services_, copies_, admission, caller_gone);
}

directory::HostInfo Requests::describe_host() { return describe_host(census_.take()); }

directory::HostInfo Requests::describe_host(const std::vector<Census::Row>& rows) {
  directory::HostInfo host = identity_;
  host.memory_used = services_.memory.used();
  for (const Census::Row& row : rows) {
    const Role role = row.answer.role;
    ++(role == Role::kPrimary ? host.primaries : role == Role::kStandby ? host.standbys : host.witnesses);
    if (row.answer.filling) ++host.resyncs;
    host.disk_used += row.answer.disk_bytes;
  }
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(services_.options.data, error);
  const uint64_t reachable = error ? 0 : host.disk_used + space.available;
  host.disk_capacity =
      std::min(reachable, services_.options.disk_bytes != 0 ? services_.options.disk_bytes : UINT64_MAX);

  const std::lock_guard lock(mutex_);
  link_rate_.sample(services_.link.received_bytes(), Clock::now());
  host.uplink_used = static_cast<uint64_t>(link_rate_.per_second());
  return host;
}

control::HostReport Requests::gather(std::optional<protocol::WorkloadId> only) {
  const std::vector<Census::Row> rows = census_.take();
  control::HostReport report{describe_host(rows)};
  for (const auto& [copy, answer, stuck] : rows) {
    if (only && copy.spec().id != *only) continue;
    if (stuck) {
      report.stuck.push_back({copy.member().id, copy.spec().name});
    } else if (answer.report) {
      report.copies.push_back(*answer.report);
    }
  }
  return report;
}

control::HostReport Requests::survey(std::optional<protocol::WorkloadId> only) {
  control::HostReport report = gather(only);
  if (std::ranges::none_of(report.copies, is_holding)) return report;
  std::this_thread::sleep_for(protocol::kHeartbeatInterval);  // one late heartbeat is not worth an alarm
  return gather(only);
}

Result<> Requests::refresh(protocol::WorkloadId workload) {
  for (const CopyRef& reference : copies_.list(workload)) {
    reference.post([](Copy& copy) {
      if (copy.node() != nullptr) copy.node()->refresh();
    });
  }
  return {};
}

Result<control::LogText> Requests::logs(protocol::WorkloadId workload, uint64_t offset) {
  return services_.logs.read(workload, offset);
}

Result<CopyRef> Requests::find_primary(protocol::WorkloadId workload) {
  Result<CopyRef> none = fail("host {} is not its primary", identity_.name);
  for (const CopyRef& reference : copies_.list(workload)) {
    const Result<bool> leads =
        reference.call([](Copy& copy) -> Result<bool> { return copy.primary() != nullptr; });
    if (leads == true) return reference;
    if (!leads && leads.error().code == ETIMEDOUT) none = tl::unexpected(leads.error());
  }
  return none;
}

Result<> Requests::with_primary(protocol::WorkloadId workload,
                                const std::function<Result<>(protocol::Primary&)>& action) {
  return CCR_TRY(find_primary(workload)).call([&](Copy& copy) -> Result<> {
    if (copy.primary() == nullptr) return fail("host {} is no longer its primary", identity_.name);
    return action(*copy.primary());
  });
}

Result<> Requests::switchover(protocol::WorkloadId workload) {
  for (const Time limit = Clock::now() + protocol::kSwitchoverWait;;) {
    bool may_pass = false;
    Result<> asked = with_primary(workload, [&](protocol::Primary& primary) {
      const Time now = Clock::now();
      const protocol::Status status = primary.status(now);
      const auto stalls = [](const protocol::Follower& one) {
        return one.readiness() == protocol::Readiness::kStalling;
      };
      may_pass = status.state == protocol::Status::State::kHolding ||
                 (!status.in_sync && std::ranges::any_of(primary.replicas().followers(), stalls));
      return primary.switch_over(now);
    });
    if (!may_pass || Clock::now() >= limit) return asked;
    std::this_thread::sleep_for(protocol::kRetryInterval);
  }
}

Result<> Requests::replace(protocol::WorkloadId workload, Role role, const std::string& target) {
  return with_primary(workload,
                      [&](protocol::Primary& primary) { return primary.replicas().replace(role, target); });
}

Result<control::Verification> Requests::verify(protocol::WorkloadId workload) {
  return verify_copies(services_, CCR_TRY(find_primary(workload)));
}

Result<uint64_t> Requests::digest(protocol::CopyId copy, uint64_t index) {
  const std::optional<CopyRef> replica = copies_.find(copy);
  if (!replica) return fail("host {} has no such copy", identity_.name);
  return digest_replica(*replica, index);
}

}  // namespace ccr::host
