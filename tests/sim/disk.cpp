#include "tests/sim/disk.h"

namespace ccr::sim {

void Snapshot::apply(const Entry& entry) {
  require(entry.follows(checkpoint.position), "R5: entry {} was applied out of order", entry.position.index);
  require(checkpoint.streams.apply(entry, {}).has_value(), "an entry's streams are damaged");
  checkpoint.position = entry.position;
  image.apply(entry.pages());
}

Disk::Disk(Facts& facts, bool has_files)
    : facts_(facts), files_(has_files ? std::make_unique<LogFiles>(facts.member.id) : nullptr) {}

void Disk::seed(const Snapshot& base) {
  contents_.base = base;
  if (files_) files_->seed(base.checkpoint.position);
  persist(0);
}

Ticket Disk::write(Write write) {
  unsynced_.push_back(std::move(write));
  if (files_) marks_.push_back(released_);
  return synced_ + unsynced_.size();
}

LogFiles::Steps Disk::take_steps(size_t count) {
  using witness::LogStep;
  LogFiles::Steps steps;
  for (size_t next = 0; next < count; ++next, marks_.pop_front()) {
    const auto add = [&](LogStep::Action action) { steps.push_back({std::move(action), marks_.front()}); };
    std::visit(Overloaded{[&](const Fence& fence) { add(LogStep::AcceptTerm{fence.term}); },
                          [&](const Entry& entry) { add(*entry.read_back()); },
                          [&](const Truncation& cut) { add(LogStep::Truncate{cut.keep_through}); },
                          [](const auto&) {}},
               unsynced_[next]);
  }
  return steps;
}

void Disk::reopen_files() {
  if (!files_) return;
  released_ = {};
  LogFiles::Found found = files_->reopen();
  std::erase_if(found.entries,
                [&](const Position& one) { return one.index <= contents_.base.checkpoint.position.index; });
  require(found.term == contents_.term, "a log's files have term {}, not {}", found.term, contents_.term);
  require(std::ranges::equal(found.entries, contents_.log, {}, {}, &Entry::position),
          "a log's files have other entries than were synced");
}

void Disk::persist(size_t count) {
  if (files_) files_->write(take_steps(count));
  std::deque<Entry>& log = contents_.log;
  const Position& base = contents_.base.checkpoint.position;
  for (; count > 0; --count, ++synced_, unsynced_.pop_front()) {
    std::visit(Overloaded{
                   [&](const Fence& fence) { contents_.term = fence.term; },
                   [&](const ReleaseMark& mark) { contents_.released = mark.index; },
                   [&](const Record& record) { contents_.record = record; },
                   [&](const Entry& entry) {
                     require(entry.follows(log.empty() ? base : log.back().position), "R1: a log has a gap");
                     log.push_back(entry);
                   },
                   [&](const Truncation& truncation) {
                     require(truncation.keep_through >= base.index, "R5: a merged entry was dropped");
                     log.resize(truncation.keep_through - base.index);
                   },
               },
               unsynced_.front());
  }
  facts_.held = log.empty() ? base : log.back().position;
  facts_.fenced_at = contents_.term;
}

Ticket Disk::sync(Random& random) {
  persist(random.one_in(4) ? random.below(unsynced_.size() + 1) : unsynced_.size());
  return synced_;
}

void Disk::crash(Random& random) {
  persist(random.below(unsynced_.size() + 1));
  if (files_) files_->tear(take_steps(unsynced_.size()));
  unsynced_.clear();
  synced_ = 0;
  reopen_files();
}

void Disk::merge_through(Index index) {
  // Until they are synced, a truncation may be waiting to replace entries that are on disk.
  if (dirty()) return;
  for (std::deque<Entry>& log = contents_.log; !log.empty() && log.front().position.index <= index;
       log.pop_front()) {
    contents_.base.apply(log.front());
  }
  if (files_) files_->merge_through(contents_.base.checkpoint.position.index);
}

Snapshot Disk::read(Index index) const {
  Snapshot snapshot = contents_.base;
  for (const Entry& entry : contents_.log) {
    if (entry.position.index <= index) snapshot.apply(entry);
  }
  require(snapshot.checkpoint.position.index == index, "R4: a restore point is not on disk");
  return snapshot;
}

void Disk::back_up() {
  if (!facts_.whole) return;
  backup_ = contents_;
  if (files_) files_->back_up();
}

bool Disk::roll_back() {
  if (!backup_) return false;
  contents_ = *backup_;
  if (files_) files_->roll_back();
  reopen_files();
  facts_.rolled_back = facts_.went_back = true;
  facts_.member.boot = 0;
  persist(0);
  return true;
}

}  // namespace ccr::sim
