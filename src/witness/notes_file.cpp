#include "witness/notes_file.h"

#include <fcntl.h>

#include <algorithm>

#include "base/wire.h"
#include "witness/frame.h"

namespace ccr::witness {
namespace {

constexpr FrameType kNotesFrame{magic_of("ccwP"), 16 * kMiB};
constexpr uint64_t kNotesPlace = 0;
constexpr uint64_t kReservedBytes = 64 * kKiB;  // so that a disk that fills later still takes them

struct Page {
  uint64_t sequence = 0;
  std::vector<Note> notes;
};

Result<Page> decode(ByteView file) {
  if (std::ranges::all_of(file, [](uint8_t byte) { return byte == 0; })) return Page{};  // only reserved
  Reader reader(CCR_TRY(open_frame(kNotesFrame, kNotesPlace, file)));
  Page page{reader.varint()};
  while (reader.remaining() > 0) {
    page.notes.push_back({reader.fixed<protocol::CopyId>(),
                          reader.fixed<protocol::WorkloadId>(),
                          std::string(as_text(reader.sized())),
                          {reader.varint(), reader.varint(), reader.varint()}});
  }
  if (!reader.ok()) return fail("it is malformed");
  return page;
}

}  // namespace

NotesFile::Loaded NotesFile::load() {
  Loaded loaded;
  for (const Path& path : paths_) {
    Result<Page> page = read_file(path, kNotesFrame.max_size).and_then(decode);
    if (page && page->sequence > sequence_) {
      sequence_ = page->sequence;
      loaded.notes = std::move(page->notes);
    } else if (!page && page.error().code != ENOENT) {
      loaded.errors.push_back(fail("cannot use {}: {}", path.string(), page.error().message).value());
    }
  }
  return loaded;
}

Result<> NotesFile::open() {
  std::vector<DirectFile> files;
  for (const Path& path : paths_) {
    files.push_back(CCR_TRY(DirectFile::open(path, O_WRONLY | O_CREAT)));
    CCR_TRY(files.back().allocate(kReservedBytes));
  }
  CCR_TRY(sync_directory(paths_[0].parent_path()));
  files_ = std::move(files);
  return {};
}

Result<> NotesFile::save(const std::vector<Note>& notes) {
  if (files_.empty()) CCR_TRY(open());
  const uint64_t sequence = sequence_ + 1;
  Bytes frame;
  begin_frame(frame);
  Writer writer(frame);
  writer.varint(sequence);
  for (const Note& note : notes) {
    writer.fixed(note.copy);
    writer.fixed(note.workload);
    writer.sized(as_bytes(note.name));
    for (const uint64_t field : {note.released.generation, note.released.term, note.released.progress})
      writer.varint(field);
  }
  CCR_TRY(seal_frame(kNotesFrame, kNotesPlace, frame));
  CCR_TRY(files_[sequence % files_.size()].write_durably(buffer_.padded(frame), 0));
  sequence_ = sequence;
  return {};
}

}  // namespace ccr::witness
