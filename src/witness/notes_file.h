// Reads the notes of progress that hosts up to 0.5.0 left on their disks. See docs/formats/witness.md. The
// call blocks.
#pragma once

#include "base/file.h"
#include "protocol/record/released.h"

namespace ccr::witness {

struct Note {
  protocol::CopyId copy = 0;  // the one that knew it
  protocol::WorkloadId workload = 0;
  std::string name;
  protocol::Released released;

  bool operator==(const Note&) const = default;
};

struct LoadedNotes {
  std::vector<Note> notes;    // from the later of the two files that is whole
  std::vector<Error> errors;  // of the others, if they were ever written
};
LoadedNotes load_notes(const Path& folder);

}  // namespace ccr::witness
