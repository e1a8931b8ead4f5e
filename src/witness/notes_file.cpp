#include "witness/notes_file.h"

#include <algorithm>

#include "base/wire.h"
#include "witness/frame.h"

namespace ccr::witness {
namespace {

constexpr FrameType kNotesFrame{magic_of("ccwP"), 16 * kMiB};
constexpr uint64_t kNotesPlace = 0;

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

LoadedNotes load_notes(const Path& folder) {
  LoadedNotes loaded;
  uint64_t sequence = 0;
  for (const Path& path : {folder / "progress-0", folder / "progress-1"}) {
    Result<Page> page = read_file(path, kNotesFrame.max_size).and_then(decode);
    if (page && page->sequence > sequence) {
      sequence = page->sequence;
      loaded.notes = std::move(page->notes);
    } else if (!page && page.error().code != ENOENT) {
      loaded.errors.push_back(fail("cannot use {}: {}", path.string(), page.error().message).value());
    }
  }
  return loaded;
}

}  // namespace ccr::witness
