#include "host/stopgaps.h"

namespace ccr::host {
namespace {

using protocol::Lookup;
using protocol::Stretch;

constexpr Duration kTendInterval = 500ms;
constexpr size_t kMaxBlanks = 32;

// A copy here keeps up with the record, which spares etcd.
Result<Lookup> look_up(Services& services, const std::vector<CopyRef>& here, const protocol::Spec& spec) {
  if (!here.empty()) {
    return here.front().call([](Copy& copy) -> Result<Lookup> {
      if (copy.node() == nullptr) return fail("it is starting");
      return Lookup{.record = copy.node()->record()};
    });
  }
  const Lookup stored = CCR_TRY(services.directory.lookup(spec.name, spec.id));
  if (stored.state == Lookup::State::kDeleted && !CCR_TRY(services.directory.is_deleted_with_secret(spec.id)))
    return fail("this cluster's secret did not sign its deletion");
  return services.notaries.seal(stored);
}

void tend_stopgaps(Services& services, Copies& copies, Time& next_lookup) {
  const bool may_ask_etcd = Clock::now() >= next_lookup;
  if (may_ask_etcd) next_lookup = Clock::now() + protocol::kLookupInterval;
  for (const auto& [id, name] : services.stopgaps.workloads()) {
    const std::vector<CopyRef> here = copies.list(id);
    if (here.empty() && !may_ask_etcd) continue;
    const Result<Lookup> found = look_up(services, here, {.id = id, .name = name});
    if (!found) continue;
    services.stopgaps.remove(id, [&](const Stretch& stretch) {
      return found->state == Lookup::State::kDeleted ||
             (found->state == Lookup::State::kFound && stretch.is_obsolete(found->record));
    });
  }
  const size_t in_memory = std::ranges::count_if(
      copies.list(), [](const CopyRef& copy) { return copy.member().role != protocol::Role::kWitness; });
  std::ignore = services.stopgaps.keep_blanks(std::min(in_memory, kMaxBlanks));  // a write will say why not
}

}  // namespace

Chores::Chore stopgap_care(Services& services, Copies& copies) {
  return {kTendInterval, [&, next_lookup = Time()](const std::stop_token& stop) mutable {
            for (const Time began = Clock::now(); services.stopgaps.read_next(began);) {
              if (stop.stop_requested()) return;
            }
            tend_stopgaps(services, copies, next_lookup);
          }};
}

// In this order, a file that is read meanwhile is not missed.
void report_stopgaps(Services& services, control::HostReport& report) {
  for (const witness::Stopgaps::Unread& file : services.stopgaps.unread()) {
    report.is_reading_stopgaps |= !file.problem;
    if (file.problem && file.problem->code != 0)
      report.unreadable_stopgaps.push_back(fmt::format("{} ({})", file.path.string(), file.problem->message));
  }
  report.stopgaps = services.stopgaps.list();
}

std::vector<control::UnusableCopy> unusable_stopgaps(Services& services) {
  std::vector<control::UnusableCopy> found;
  for (const witness::Stopgaps::Unread& file : services.stopgaps.unread()) {
    if (file.problem) found.push_back({0, services.options.name, file.path, file.problem->message});
  }
  return found;
}

}  // namespace ccr::host
