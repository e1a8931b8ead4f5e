#include "legacy/progress_notes.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

namespace ccr::legacy {

void ProgressNotes::load() {
  const witness::NotesFile::Loaded loaded = file_.load();
  for (const Error& error : loaded.errors) spdlog::warn("{}", error.message);
  const std::lock_guard lock(mutex_);
  for (const Note& note : loaded.notes) notes_[note.copy] = note;
}

void ProgressNotes::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "notes");
  bool failing = false;
  std::vector<std::function<void()>> waiting;
  const auto await_turn = [&](Time due) {
    std::unique_lock lock(mutex_);
    wake_.wait_until(lock, stop, due, [&] { return !waiting_.empty(); });
    wake_.wait(lock, stop, [&] { return std::exchange(changed_, false) || failing; });
    std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(waiting));
    return !stop.stop_requested();
  };
  for (Time due = Clock::now(); await_turn(due);) {
    due = Clock::now() + kNoteInterval;
    const Result<> saved = file_.save(list());
    if (!std::exchange(failing, !saved) && !saved)
      spdlog::warn("cannot note how far replies have gone: {}", saved.error().message);
    if (!saved) continue;
    for (const auto& then : std::exchange(waiting, {})) then();
  }
}

// A primary notes what it is about to release.
void ProgressNotes::put(const Note& note) {
  Note& kept = notes_[note.copy];
  if (kept.released.term == note.released.term && kept.released.progress >= note.released.progress) return;
  kept = note;
  if (!std::exchange(changed_, true)) wake_.notify_one();
}

void ProgressNotes::write_now(const Note& note, std::function<void()> then) {
  const std::lock_guard lock(mutex_);
  put(note);
  waiting_.push_back(std::move(then));
  changed_ = true;
  wake_.notify_one();
}

bool ProgressNotes::try_write(protocol::CopyId copy, const protocol::Spec& spec,
                              const protocol::Released& released) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return false;
  put({copy, spec.id, spec.name, released});
  return true;
}

void ProgressNotes::erase(const Note& note) {
  const std::lock_guard lock(mutex_);
  changed_ |= std::erase_if(notes_, [&](const auto& one) { return one.second == note; }) > 0;
  wake_.notify_one();
}

uint64_t ProgressNotes::furthest(protocol::WorkloadId workload, uint64_t generation) {
  uint64_t progress = 0;
  for (const Note& note : list()) {
    if (note.workload == workload && note.released.generation == generation)
      progress = std::max(progress, note.released.progress);
  }
  return progress;
}

std::vector<Note> ProgressNotes::list() {
  const std::lock_guard lock(mutex_);
  std::vector<Note> notes;
  notes.reserve(notes_.size());
  for (const auto& [copy, note] : notes_) notes.push_back(note);
  return notes;
}

}  // namespace ccr::legacy
