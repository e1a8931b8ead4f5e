// Passes a program's files to the one that replaces it, in an upgrade's stream (docs/formats/upgrade.md).
// With them go an unused process id, the port that clients reached, and which files came by --file.
#pragma once

namespace ccr::posix {

void save_files();
void load_files();  // over those that a program finds as it starts

}  // namespace ccr::posix
