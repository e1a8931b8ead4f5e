// What ccr has denied the program, and a save may have needed. Many a server only logs that, and ends as if
// all were well. A setback stands until the program has written a file afresh, and one that follows a request
// to end stands for as long as that does. journal/dying-servers.md has the reasons.
#pragma once

#include "posix/base/alarm.h"

namespace ccr::posix {

void note_asked_to_end();
bool is_asked_to_end();
bool was_ever_asked_to_end();

void note_setback(size_t file_size = 0);  // at which a save was cut short
void note_lack_of_room();                 // a setback, unless the caller is to wait
void note_earlier_setback();              // as if it had come before any request to end
uint64_t setback_count();
void note_file_written(uint64_t setbacks_at_opening, size_t size);
bool has_setback();
bool has_setback_since_asked();

// Once a request to end is committed, no crash can undo it. So a call that finds no room waits for a resize.
bool must_await_room();
void renew_request_to_end();

}  // namespace ccr::posix
