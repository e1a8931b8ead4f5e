// The files by which an event loop hears of other things: eventfd, timerfd and signalfd.
#pragma once

namespace ccr::posix {

// Before a look at what is ready. Otherwise alarms ring only between turns.
void update_timer_files();

}  // namespace ccr::posix
