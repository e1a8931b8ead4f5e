#include "archive/log_reader.h"

namespace ccr::archive {

Result<> for_each_entry(const Archive& archive, const LogObject& object,
                        const std::function<Result<>(const protocol::Entry&)>& visit) {
  const LogHeader& header = object.header;
  protocol::Position last = header.before;
  const auto visit_all = [&](const std::vector<protocol::Entry>& entries) -> Result<> {
    for (const protocol::Entry& entry : entries) {
      CCR_TRY(visit(entry));
      last = entry.position;
    }
    return {};
  };
  CCR_TRY(visit_all(object.entries));
  Prefetcher<Blob> pieces(0, header.pieces.size(),
                          [&](size_t piece) { return archive.read_piece(header, piece); });
  while (!pieces.has_ended()) {
    const Blob plain = CCR_TRY(pieces.next());
    CCR_TRY(read_entries(plain, last).and_then(visit_all));
  }
  if (last != header.after) return archive.misfit(log_name(header.number));
  return {};
}

}  // namespace ccr::archive
