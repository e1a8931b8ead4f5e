#include "copy/notebook.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/stop.h"

namespace ccr::copy {
namespace {

constexpr Duration kOrphanAfter =
    1s;  // a copy that is taking over speaks again by then, and no restore begins

}  // namespace

Notebook::Pen::~Pen() {
  if (!written_) return;
  const std::lock_guard lock(notebook_.mutex_);
  hand_over(std::nullopt);
}

void Notebook::Pen::write(const std::optional<protocol::Released>& released) {
  if (released == written_) return;
  if (const std::unique_lock lock(notebook_.mutex_, std::try_to_lock); lock) hand_over(released);
}

void Notebook::Pen::hand_over(const std::optional<protocol::Released>& released) {
  written_ = released;
  Line& line = notebook_.lines_.try_emplace(note_.copy, note_).first->second;
  line.due = released ? std::nullopt : std::optional(Clock::now() + kOrphanAfter);
  if (!released) return;
  line.note.released = *released;
  notebook_.mark_changed();
}

void Notebook::mark_changed() {
  if (!std::exchange(changed_, true)) wake_.notify_one();
}

void Notebook::load() {
  const witness::NotesFile::Loaded loaded = file_.load();
  for (const Error& error : loaded.errors) spdlog::warn("{}", error.message);
  const std::lock_guard lock(mutex_);
  for (const witness::Note& note : loaded.notes) lines_[note.copy] = {note, Clock::now()};
}

std::optional<std::vector<witness::Note>> Notebook::await_change(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!wake_.wait(lock, stop, [&] { return changed_; })) return std::nullopt;
  changed_ = false;
  std::vector<witness::Note> notes;
  notes.reserve(lines_.size());
  for (const auto& [copy, line] : lines_) notes.push_back(line.note);
  return notes;
}

void Notebook::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "notes");
  bool failing = false;
  while (const std::optional<std::vector<witness::Note>> notes = await_change(stop)) {
    const Time next_write = Clock::now() + kNoteInterval;
    const Result<> saved = file_.save(*notes);
    if (!std::exchange(failing, !saved) && !saved)
      spdlog::warn("cannot note how far replies have gone: {}", saved.error().message);
    if (!sleep_unless_stopped(next_write - Clock::now(), stop)) return;
    const std::lock_guard lock(mutex_);
    changed_ |= failing;
  }
}

uint64_t Notebook::furthest(protocol::WorkloadId workload, uint64_t generation) {
  const std::lock_guard lock(mutex_);
  uint64_t progress = 0;
  for (const auto& [copy, line] : lines_) {
    if (line.note.workload == workload && line.note.released.generation == generation)
      progress = std::max(progress, line.note.released.progress);
  }
  return progress;
}

std::vector<protocol::CopyId> Notebook::authors(protocol::WorkloadId workload) {
  const std::lock_guard lock(mutex_);
  std::vector<protocol::CopyId> copies;
  for (const auto& [copy, line] : lines_) {
    if (line.note.workload == workload) copies.push_back(copy);
  }
  return copies;
}

std::vector<witness::Note> Notebook::due_orphans(Time now) {
  const std::lock_guard lock(mutex_);
  std::vector<witness::Note> orphans;
  for (const auto& [copy, line] : lines_) {
    if (line.due && *line.due <= now) orphans.push_back(line.note);
  }
  return orphans;
}

// Its copy may have spoken again meanwhile.
Notebook::Line* Notebook::find_orphan(const witness::Note& note) {
  const auto found = lines_.find(note.copy);
  return found != lines_.end() && found->second.due && found->second.note == note ? &found->second : nullptr;
}

void Notebook::postpone(const witness::Note& orphan, Time until) {
  const std::lock_guard lock(mutex_);
  if (Line* line = find_orphan(orphan)) line->due = until;
}

void Notebook::erase(const witness::Note& orphan) {
  const std::lock_guard lock(mutex_);
  if (find_orphan(orphan) == nullptr) return;
  lines_.erase(orphan.copy);
  mark_changed();
}

}  // namespace ccr::copy
