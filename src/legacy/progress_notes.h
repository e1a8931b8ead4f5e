// How far each primary and standby on this host knew output to be released under a legacy record. The notes
// outlive them on the host's disk, and expose a witness that was rolled back. Any thread may call.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <stop_token>

#include "witness/notes_file.h"

namespace ccr::legacy {

using witness::Note;

// A standby learns of a release up to 35 ms late, so this leaves 65 ms for the sync of a note 200 ms old.
inline constexpr Duration kNoteInterval = 100ms;

class ProgressNotes {
 public:
  explicit ProgressNotes(const Path& folder) : file_(folder) {}

  void load();                            // first; blocks
  void run(const std::stop_token& stop);  // saves what changes

  // Never waits. Returns false if the caller must try again.
  bool try_write(protocol::CopyId copy, const protocol::Spec& spec, const protocol::Released& released);
  // It is saved at once. `then` runs on the saving thread when that has worked, however much later.
  void write_now(const Note& note, std::function<void()> then);
  void erase(const Note& note);  // unless it has changed

  uint64_t furthest(protocol::WorkloadId workload, uint64_t generation);  // the progress in any note, or 0
  std::vector<Note> list();

 private:
  void put(const Note& note);  // under the mutex

  witness::NotesFile file_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::map<protocol::CopyId, Note> notes_;
  bool changed_ = false;
  std::vector<std::function<void()>> waiting_;
};

}  // namespace ccr::legacy
