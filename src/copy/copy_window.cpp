#include "copy/copy_window.h"

namespace ccr::copy {

CopyWindow::~CopyWindow() {
  if (driver_ != nullptr) driver_->abandon_window();
}

void CopyWindow::open(PageNumber first, PageNumber end, Promise<protocol::Index> as_of) {
  step_ = Step{first, end, std::move(as_of)};
  reached_ = end;
  issue();
}

void CopyWindow::close(Promise<protocol::Index> epoch_end) {
  step_ = Step{.answer = std::move(epoch_end)};
  issue();
}

// A new guest must see the window that is being read before that moves on, or it would overlook what it wrote
// there. And a step's answer is that of its first issue to a guest, after which the guest sends a page whole
// only once.
void CopyWindow::issue() {
  if (driver_ == nullptr || awaits_guest_ || !step_ || step_->is_issued) return;
  awaits_guest_ = step_->is_issued = true;
  const auto on_done = [this](protocol::Index index) {
    awaits_guest_ = false;
    if (!step_->is_issued) return issue();
    if (const Promise<protocol::Index> answer = std::exchange(step_->answer, nullptr))
      answer->set_value(index);
  };
  if (step_->end == 0) return driver_->close_window(on_done);
  driver_->open_window(step_->first, step_->end, on_done);
}

// The resync may have read writes that are now undone, and no entry of the guest's will repair those pages.
Result<> CopyWindow::detach(protocol::Primary& primary) {
  GuestDriver& driver = *std::exchange(driver_, nullptr);
  driver.abandon_window();
  awaits_guest_ = false;
  if (step_) step_->is_issued = false;
  return driver.send_undone_pages(primary, reached_);
}

void CopyWindow::attach(GuestDriver& driver) {
  driver_ = &driver;
  driver.begin_copy();
  issue();
}

}  // namespace ccr::copy
