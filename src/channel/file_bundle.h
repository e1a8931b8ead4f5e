// The files of `--file` as one run of bytes, which travels like a program: each file's name and contents.
// A folder's name ends with a slash, and comes before those of its files.
#pragma once

#include <optional>

#include "base/wire.h"

namespace ccr::channel {

// No file has these names. They are for a program with a `main`, and docs/formats/program.md describes them.
inline constexpr std::string_view kDestinationsEntry = "/connect";
inline constexpr std::string_view kEnvironmentEntry = "/environment", kZonesEntry = "/zones";
inline constexpr std::string_view kModesEntry = "/modes";

constexpr bool is_setting(std::string_view name) {
  return name == kDestinationsEntry || name == kEnvironmentEntry || name == kZonesEntry ||
         name == kModesEntry;
}

inline void add_to_bundle(Bytes& bundle, std::string_view name, ByteView contents) {
  Writer writer(bundle);
  writer.sized(as_bytes(name));
  writer.sized(contents);
}

template <typename Visit>
void visit_bundle(ByteView bundle, Visit visit) {
  for (Reader reader(bundle); reader.ok() && reader.remaining() > 0;) {
    const std::string_view name = as_text(reader.sized());
    const ByteView contents = reader.sized();
    if (reader.ok()) visit(name, contents);
  }
}

inline std::optional<ByteView> find_in_bundle(ByteView bundle, std::string_view wanted) {
  std::optional<ByteView> found;
  visit_bundle(bundle, [&](std::string_view name, ByteView contents) {
    if (!found && name == wanted) found = contents;
  });
  return found;
}

// Whether it has all the variables and files that its program is to have, as one from a fleet's file does.
inline bool replaces_all_inputs(ByteView bundle) {
  return find_in_bundle(find_in_bundle(bundle, kEnvironmentEntry).value_or(ByteView()), "").has_value();
}

// Whether that value of TZ needs no file, as EST5EDT and <+03>-3 do not.
inline bool is_zone_rule(std::string_view zone) {
  size_t end = zone.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz");
  if (zone.starts_with('<')) end = zone.find('>') + 1;
  if (end < 3 || end >= zone.size()) return false;
  if (zone[end] == '-' || zone[end] == '+') ++end;
  return end < zone.size() && zone[end] >= '0' && zone[end] <= '9';
}

}  // namespace ccr::channel
