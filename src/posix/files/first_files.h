// The files that a program finds as it starts.
#pragma once

#include "posix/base/alarm.h"
#include "posix/base/allocator.h"

namespace ccr::posix {

// The usual folders and devices, what libc looks for, and the standard descriptors.
void make_first_files(uintptr_t stack_bottom);
void import_lent_files();  // those of --file, which replace any of the same name, and the list of --connect
void report_replaced_file();  // before that, in a restart: the first that takes what a program has stored
Map<String, Moment>& lent_paths();  // of all that --file has ever given, with the time that each file got

}  // namespace ccr::posix
