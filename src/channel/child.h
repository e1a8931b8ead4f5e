// A guest as the operating system sees it: a child process, its descriptors, and the memory shared with it.
// Used by the one thread that owns the GuestProcess.
#pragma once

#include <memory>
#include <optional>

#include "base/mapping.h"
#include "channel/guest_process.h"
#include "channel/shared.h"

namespace ccr::channel {

class Child {
 public:
  // Runs the program with nothing of the host's but the image, a log pipe and the channel.
  static Result<std::unique_ptr<Child>> spawn(const GuestOptions& options, bool parked,
                                              const std::vector<std::string>& arguments);
  ~Child();  // kills it, and leaves all that may block to a thread of its own

  int pid() const { return pid_; }
  int log_fd() const { return log_.get(); }
  int wake_fd() const { return wake_.get(); }
  int image_fd() const { return image_.get(); }
  PageNumber page_count() const { return page_count_; }
  Shared& shared() const { return *reinterpret_cast<Shared*>(channel_->data()); }
  const std::shared_ptr<Mapping>& channel() const { return channel_; }

  void kill() const;
  void undo_stop() const;             // that a signal from outside may have caused
  void wake(uint32_t reasons) const;  // if it sleeps for one of them

  // True from the moment that it runs no more code. Makes no system call.
  bool is_dying() const;
  // How it ended, once the kernel has taken its memory apart. That takes a second for a large guest.
  std::optional<std::string> exit_description() const;

 private:
  Child() = default;
  Result<Fd> make_channel(const GuestOptions& options, bool parked);

  int pid_ = 0;
  PageNumber page_count_ = 0;
  Fd process_;  // none if the host had no descriptor to spare
  Fd log_;
  Fd wake_;
  Fd image_;
  std::shared_ptr<Mapping> channel_;
};

std::string describe_signal(int number);

}  // namespace ccr::channel
