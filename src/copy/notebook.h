// How far each primary and standby on this host knows output to have been released, kept on the host's disk
// so that it outlives them and exposes a witness's disk that was rolled back (R8). No reply waits for it. One
// write serves all copies, and there is none while nothing is released. Any thread may call.
#pragma once

#include <condition_variable>
#include <map>
#include <stop_token>

#include "witness/notes_file.h"

namespace ccr::copy {

// A standby learns of a release up to 35 ms late, so this leaves 65 ms for the sync of a note 200 ms old.
inline constexpr Duration kNoteInterval = 100ms;

class Notebook {
 public:
  // One copy's way to its note. It belongs to that copy's thread.
  class Pen {
   public:
    Pen(Notebook& notebook, protocol::CopyId copy, const protocol::Spec& spec)
        : notebook_(notebook), note_{copy, spec.id, spec.name} {}
    Pen(const Pen&) = delete;
    Pen& operator=(const Pen&) = delete;
    ~Pen();

    // Never waits, so it may leave the work to the next call. Nothing: the copy no longer speaks for its
    // note.
    void write(const std::optional<protocol::Released>& released);

   private:
    void hand_over(const std::optional<protocol::Released>& released);

    Notebook& notebook_;
    witness::Note note_;
    std::optional<protocol::Released> written_;
  };

  explicit Notebook(const Path& folder) : file_(folder) {}

  void load();                            // first; blocks
  void run(const std::stop_token& stop);  // saves what changes

  uint64_t furthest(protocol::WorkloadId workload, uint64_t generation);  // the progress in any note, or 0
  std::vector<protocol::CopyId> authors(protocol::WorkloadId workload);

  // A note that no copy speaks for is an orphan. Somebody must pass it on, and then postpone or erase it.
  std::vector<witness::Note> due_orphans(Time now);
  void postpone(const witness::Note& orphan, Time until);
  void erase(const witness::Note& orphan);

 private:
  struct Line {
    witness::Note note;
    std::optional<Time> due;  // only an orphan's
  };
  Line* find_orphan(const witness::Note& note);
  void mark_changed();
  std::optional<std::vector<witness::Note>> await_change(const std::stop_token& stop);

  witness::NotesFile file_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::map<protocol::CopyId, Line> lines_;
  bool changed_ = false;
};

}  // namespace ccr::copy
