// The files that a program finds as it starts.
#pragma once

#include "posix/files/tree.h"

namespace ccr::posix {

// The usual folders and devices, what libc looks for, and the standard descriptors.
void make_first_files(uintptr_t stack_bottom);
void import_lent_files();  // those of --file, which replace any of the same name, and the list of --connect
void report_replaced_file();  // before that, in a restart: the first that takes what a program has stored

struct Loan {
  Moment modified;             // the time that the file got
  bool is_from_start = false;  // by --file, and not by `ccr cp` or under a ccr that did not tell
};
Map<String, Loan>& lent_paths();  // of all that has ever been given

// Whether ccr or --file has put it there, and it has not changed since. Or it is a folder of only such.
bool is_as_given(const String& path, const Node& node);

}  // namespace ccr::posix
