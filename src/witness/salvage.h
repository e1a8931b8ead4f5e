// What can be learnt and saved from a copy that does not open. Nothing here changes its files. The calls
// block.
#pragma once

#include "witness/folder.h"
#include "witness/store.h"

namespace ccr::witness {

// The last record that it saw, or else one of version 0 with its spec, unless neither file can be read.
std::optional<protocol::Record> identify(const Path& directory, protocol::CopyId copy);

struct Salvaged {
  protocol::Spec spec;
  protocol::Term term = 0;
  protocol::Position position;
};

// Finds the latest epoch that comes before any damage in the log, and checks all that it rests on. Unless
// `target` is empty, it becomes a new copy there, for `member`, which Store::open takes.
Result<Salvaged> salvage(const Path& directory, const Path& target, const protocol::Member& member);
// The same for a bridge, whose new copy is a shorter bridge.
Result<Salvaged> salvage_bridge(const Path& directory, const Path& target, const protocol::Member& member);

}  // namespace ccr::witness
