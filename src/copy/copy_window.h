// A resync's copy window, across the guest processes of a primary that restarts in place. The resync goes on
// reading the image meanwhile. It belongs to the copy's thread.
#pragma once

#include "copy/guest_driver.h"

namespace ccr::copy {

class CopyWindow {
 public:
  explicit CopyWindow(GuestDriver& driver) { attach(driver); }
  CopyWindow(const CopyWindow&) = delete;
  ~CopyWindow();

  // As in resync::SenderHooks, and one at a time.
  void open(PageNumber first, PageNumber end, Promise<protocol::Index> as_of);
  void close(Promise<protocol::Index> epoch_end);

  // For a guest that has been rolled back, to the end of `primary`'s log.
  Result<> detach(protocol::Primary& primary);
  void attach(GuestDriver& driver);  // before its guest runs a callback

 private:
  struct Step {
    PageNumber first = 0;
    PageNumber end = 0;               // 0 closes the window
    Promise<protocol::Index> answer;  // null once it is given
    bool is_issued = false;           // to this guest
  };

  void issue();

  GuestDriver* driver_ = nullptr;
  std::optional<Step> step_;  // the latest
  bool awaits_guest_ = false;
  PageNumber reached_ = 0;  // no page from here on has been read
};

}  // namespace ccr::copy
