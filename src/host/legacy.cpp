#include "host/legacy.h"

#include <spdlog/spdlog.h>

namespace ccr::host {

void load_legacy_notes(Services& services) {
  witness::LoadedNotes loaded = witness::load_notes(services.data);
  for (const Error& error : loaded.errors) spdlog::warn("{}", error.message);
  services.old_notes = std::move(loaded.notes);
  services.last_records.load();
  if (services.last_records.list().empty()) return;
  const std::stop_token stop = services.workers.stop_token();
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
