#include "host/legacy.h"

#include <spdlog/spdlog.h>

#include "base/stop.h"
#include "directory/forced_opening.h"

namespace ccr::host {
namespace {

constexpr Duration kLongestLookGap = 1min;

// Returns whether there is no more to learn.
bool compare_with_recovery(Services& services, const witness::Note& note) {
  using enum protocol::Lookup::State;
  const Result<protocol::Lookup> found = services.directory.lookup(note.name, note.workload);
  if (!found || found->state != kFound) return found && found->state == kDeleted;
  if (found->record.generation <= note.released.generation) return found->record.has_notaries();
  const std::optional<uint64_t> kept =
      directory::find_opening_progress(services.directory, note.workload).value_or(std::nullopt);
  if (!kept) return false;
  if (note.released.progress <= *kept) return true;
  const std::string text = fmt::format(
      "{} has a note of later replies than the forced recovery went on from: at least {} bytes of input and "
      "output were rolled back",
      services.options.name, note.released.progress - *kept);
  spdlog::warn("{}: {}", note.name, text);
  return services.directory.add_event({note.name, services.options.name, text}).has_value();
}

void report_losses(Services& services, const std::stop_token& stop) {
  std::vector<witness::Note> open = services.old_notes;
  for (Duration gap = 1s; !open.empty() && sleep_unless_stopped(gap, stop);
       gap = std::min(2 * gap, kLongestLookGap))
    std::erase_if(open, std::bind_front(compare_with_recovery, std::ref(services)));
}

}  // namespace

void load_legacy_notes(Services& services) {
  witness::LoadedNotes loaded = witness::load_notes(services.data);
  for (const Error& error : loaded.errors) spdlog::warn("{}", error.message);
  services.old_notes = std::move(loaded.notes);
  const std::stop_token stop = services.workers.stop_token();
  if (!services.old_notes.empty())
    services.workers.start([&services, stop] { report_losses(services, stop); });
  services.last_records.load();
  if (services.last_records.list().empty()) return;
  services.workers.start([&services, stop] { services.last_records.run(stop); });
  services.workers.start([&services, stop] {
    services.last_records.sweep([&](protocol::WorkloadId id) { return services.directory.is_deleted(id); },
                                stop);
  });
}

void report_legacy_notes(Services& services, control::HostReport& report) {
  report.last_records = services.last_records.list();
  for (const witness::Note& note : services.old_notes) {
    const auto& [generation, term, progress] = note.released;
    report.old_notes.push_back({note.workload, note.copy, generation, term, progress});
  }
}

}  // namespace ccr::host
