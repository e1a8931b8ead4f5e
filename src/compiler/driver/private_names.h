// A name that a shared library does not export is its own. In a static link all archives share their names,
// so the guest gets a copy of each in which those are unique.
#pragma once

#include "compiler/driver/shared_libraries.h"

namespace ccr::driver {

struct PrivateArchives {
  Substitutes copies;       // in the folder
  bool is_complete = true;  // objcopy cannot change a thin archive, or one of LTO
};

PrivateArchives keep_names_private(const Libraries& libraries, const TemporaryFolder& folder);

}  // namespace ccr::driver
