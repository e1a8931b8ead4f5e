#include "host/legacy.h"

#include "legacy/hosts.h"

namespace ccr::host {

LegacyNotes start_legacy_notes(Services& services) {
  services.progress_notes.load();
  services.last_records.load();
  const auto offered = std::make_shared<std::promise<void>>();
  LegacyNotes notes{offered->get_future()};
  const auto start = [&services, offered, stop = services.workers.stop_token()] {
    services.workers.start([&services, stop] { services.progress_notes.run(stop); });
    services.workers.start([&services, stop] { services.last_records.run(stop); });
    services.workers.start([&services, stop] {
      services.last_records.sweep([&](protocol::WorkloadId id) { return services.directory.is_deleted(id); },
                                  stop);
    });
    offered->set_value();
  };
  const auto has_any = [&] {
    return !services.progress_notes.list().empty() || !services.last_records.list().empty();
  };
  if (has_any()) {
    start();
    return notes;
  }
  const auto has_started = std::make_shared<bool>();
  return {.starter = services.chores.add({.step =
                                              [=](const auto&) {
                                                start();
                                                *has_started = true;
                                              },
                                          .is_wanted = [=] { return !*has_started && has_any(); },
                                          .thread = Chores::Thread::kNone})};
}

void report_legacy_notes(Services& services, control::HostReport& report) {
  report.last_records = services.last_records.list();
  for (const legacy::Note& note : services.progress_notes.list()) {
    const auto& [generation, term, progress] = note.released;
    report.old_notes.push_back({note.workload, note.copy, generation, term, progress});
  }
}

// 0.4.0 takes an answer without a host's name for none, and so goes on waiting.
control::HostRecollection read_legacy_notes(Services& services, protocol::WorkloadId workload) {
  notary::Entries held = services.notary->entries({workload});
  if (held[workload].record) return {.notarised = held[workload].record};
  control::HostRecollection notes{services.options.name, services.last_records.last(workload)};
  if (notes.record) notes.progress = services.progress_notes.furthest(workload, notes.record->generation);
  for (const legacy::Note& note : services.progress_notes.list()) {
    if (note.workload == workload) notes.authors.push_back(note.copy);
  }
  return notes;
}

}  // namespace ccr::host
