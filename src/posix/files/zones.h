// /usr/share/zoneinfo, which each start takes from the command's machine. Its 600 files would take a page
// each, so they stay packed until a path leads to one. A restart carries none of them on.
#pragma once

#include "posix/files/tree.h"

namespace ccr::posix {

void import_zones();                                              // a file that is there already stays
long unpack_zone(Node& file);                                     // 0, or an error if the heap is full
bool knows_zone(std::string_view zone, std::string_view folder);  // the values of TZ and TZDIR

}  // namespace ccr::posix
