#include "posix/files/zones.h"

#include <fcntl.h>

#include "channel/file_bundle.h"
#include "posix/base/calls.h"

namespace ccr::posix {
namespace {

constexpr mode_t kReadOnly = S_IRUSR | S_IRGRP | S_IROTH;

constinit Lazy<Vector<uint8_t>> packed;

// Whatever the program or --file has put in the way stays, but not an earlier program's zone.
void place_zone(std::string_view name, ByteView bytes) {
  const String whole = String("usr/share/zoneinfo/") += name;
  Node* folder = &root();
  for (std::string_view path = whole; !path.empty() && folder->is_folder();) {
    const String part(path.substr(0, path.find('/')));
    const bool is_file = part.size() == path.size();
    path.remove_prefix(std::min(part.size() + 1, path.size()));
    if (const auto old = folder->entries.find(part); old != folder->entries.end() && old->second->is_zone)
      folder->remove(part);
    if (!folder->entries.contains(part)) {
      const auto node =
          make<Node>(is_file ? S_IFREG | kReadOnly : S_IFDIR | (ACCESSPERMS & ~creation_mask()));
      node->is_zone = is_file;
      if (is_file) node->packed = bytes;
      folder->add(part, node);
    }
    folder = folder->entries[part].get();
  }
}

}  // namespace

void import_zones() {
  const ByteView lent =
      channel::find_in_bundle(runtime::lent_files(), channel::kZonesEntry).value_or(ByteView());
  // A heap that is this small has better uses.
  if (lent.size() > runtime::free_bytes() / 4) return report(Reason::kNoRoomForZones);
  packed->assign(lent.begin(), lent.end());
  channel::visit_bundle(*packed, place_zone);
}

bool knows_zone(std::string_view zone, std::string_view folder) {
  if (zone.starts_with(':')) zone.remove_prefix(1);
  if (zone.empty() || zone == "UTC" || channel::is_zone_rule(zone)) return true;
  String path;
  if (!zone.starts_with('/')) (path = folder.empty() ? "/usr/share/zoneinfo" : folder) += '/';
  const Place place = find_node(AT_FDCWD, (path += zone).c_str());
  return place.error == 0 && S_ISREG(place.node->mode);
}

// Also when files have no room left, since libc would then take UTC.
long unpack_zone(Node& file) {
  if (file.contents.write(0, file.packed, Contents::Quota::kWaived) != file.packed.size())
    return refuse(ENOMEM, Reason::kMemory);
  file.packed = {};
  return 0;
}

}  // namespace ccr::posix
