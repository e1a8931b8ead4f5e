// Whole images on the move: the threads at both ends of a resync.
#pragma once

#include "copy/copy_window.h"
#include "copy/restores.h"
#include "image/page_sizes.h"
#include "protocol/node.h"
#include "resync/sender.h"

namespace ccr::copy {

// The "purpose" in those links' hellos.
inline constexpr std::string_view kResyncPurpose = "resync";
inline constexpr std::string_view kReservePurpose = "reserve";
inline constexpr std::string_view kRenewalPurpose = "renewal";

// Blocks. It adds the copy to the hello as "to", and this host as "host".
Result<net::BlockingLink> dial_copy(Services& services, const protocol::Member& member, nlohmann::json hello);

// Has an empty standby get huge pages ahead of its fill. Both block, and a failure costs only time.
Result<> ask_to_reserve(Services& services, const protocol::Member& standby, image::HugeRun run,
                        const std::stop_token& stop);
void serve_reservation(net::BlockingLink link, image::BlockSink* sink, image::HugeRun run);

// The hooks that move a copy window. `find` runs on the thread of `mailbox`, and gives null once there is
// none.
resync::SenderHooks window_hooks(const net::Mailbox& mailbox, std::function<CopyWindow*()> find);

// A guest's copy window, in the hands of another thread. The hooks fail once the copy has taken it back.
struct LentWindow {
  resync::SenderHooks hooks{};
  std::function<void()> give_back = [] {};  // from any thread
};

// A primary's end of a resync. It belongs to the copy's thread. Dropping it cancels the resync, and `driver`
// must outlive it, unless its window is detached.
class OutgoingResync {
 public:
  using OnEnd = std::function<void(const Result<>&)>;  // on the copy's thread; may drop this

  OutgoingResync(Services& services, const net::Mailbox& mailbox, GuestDriver& driver,
                 std::shared_ptr<const image::Image> image, protocol::Member target,
                 protocol::Checkpoint start, resync::SenderOptions options, OnEnd on_end);
  ~OutgoingResync();

  const protocol::Member& target() const { return target_; }
  void hurry();
  CopyWindow& window() { return window_; }
  uint64_t sent_bytes() const { return shared_->sent_bytes; }
  resync::Progress progress() const { return sender_->progress(); }
  control::ResyncReport report(Time now) const;

 private:
  struct Shared {
    CopyWindow* window;  // null once cancelled; for the copy's thread only
    OnEnd on_end;
    std::atomic<bool> is_urgent = false;
    std::atomic<uint64_t> sent_bytes = 0;
  };
  static resync::SenderHooks hooks(Services& services, const net::Mailbox& mailbox,
                                   const std::shared_ptr<Shared>& shared, const protocol::Member& target);

  protocol::Member target_;
  Time started_ = Clock::now();
  CopyWindow window_;
  std::shared_ptr<Shared> shared_;
  std::shared_ptr<resync::Sender> sender_;
};

// What a resync's hello says, and what the copy knows of its old pages.
struct ResyncTerms {
  bool is_from_here = false;  // so it uses no link
  bool is_urgent = false;     // replies wait for it, so it gives way to no other thread
  image::Lineage lineage{};
};

// The rest block. `node` is touched only on the thread of `mailbox`.
void receive_resync(Services& services, net::BlockingLink link, const ResyncTerms& terms,
                    image::BlockSink& sink, PageNumber page_count, const net::Mailbox& mailbox,
                    protocol::Node& node);

}  // namespace ccr::copy
