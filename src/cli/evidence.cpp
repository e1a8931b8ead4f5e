#include "cli/evidence.h"

namespace ccr::cli {
namespace {

using protocol::Record;

std::optional<Service> service_of(const std::optional<control::PrimaryReport>& primary) {
  using enum Service;
  if (!primary) return std::nullopt;
  if (primary->ended || primary->state >= control::State::kUnprotected) return kReleasing;
  return primary->state == control::State::kHolding ? kHolding : kDown;
}

}  // namespace

CopyAnswer answer_in(const control::CopyReport& report) {
  return {
      .member = report.member,
      .record = report.record,
      .term = report.term,
      .index = report.index,
      .epoch = report.epoch,
      .complete = report.complete,
      .progress = report.progress,
      .primary = service_of(report.primary),
      .problem = report.problem,
      .follows = report.follows,
      .spec = report.spec,
      .complete_at = report.complete_at,
      .crashed_lately = report.crashed_lately,
      .awaited = report.awaited,
      .whole = report.whole,
      .end = report.primary && report.primary->ended ? std::optional(report.primary->reason) : std::nullopt};
}

void add_report(Evidence& evidence, const std::string& address, const Result<control::HostReport>& report,
                protocol::WorkloadId workload) {
  if (!report) return void(evidence.silent.insert(address));
  evidence.answered.insert(report->host.name);
  evidence.places.emplace(report->host.name, address);
  if (!report->can_fence) evidence.outdated.insert(report->host.name);
  for (const control::CopyReport& copy : report->copies) {
    if (copy.record.spec.id == workload) evidence.copies.push_back(answer_in(copy));
  }
  for (const protocol::Stretch& stretch : report->stopgaps) {
    if (stretch.workload == workload) evidence.stopgaps.emplace_back(stretch).address = address;
  }
  for (const control::StuckCopy& copy : report->stuck) evidence.stuck.insert(copy.id);
  for (const Record& record : report->last_records) {
    if (record.spec.id == workload) evidence.last_records[report->host.name] = record;
  }
  for (const control::UnusableCopy& copy : report->unusable) {
    const std::optional<Record>& record = copy.record;
    if (!record || record->spec.id != workload || record->version == 0 || record->has_notaries()) continue;
    Record& known = evidence.last_records.try_emplace(report->host.name, *record).first->second;
    if (is_later(*record, known)) known = *record;
  }
  for (const control::OldNote& note : report->old_notes) {
    if (note.workload == workload) evidence.old_notes.emplace(report->host.name, note);
  }
}

}  // namespace ccr::cli
