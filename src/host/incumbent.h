// The copy that an upgrade or a resize succeeds, as the thread of that request drives it. The calls block.
#pragma once

#include "control/upgrade.h"
#include "host/copies.h"

namespace ccr::host {

class Incumbent {
 public:
  // The record's primary, which may have halted.
  static Result<CopyRef> find(Services& services, Copies& copies, protocol::WorkloadId workload);

  Incumbent(Services& services, CopyRef copy, const control::Upgrade& request,
            const std::function<bool()>& caller_gone)
      : services_(services), copy_(std::move(copy)), request_(request), caller_gone_(caller_gone) {}
  Incumbent(const Incumbent&) = delete;
  Incumbent& operator=(const Incumbent&) = delete;
  ~Incumbent();  // ends the succession

  const CopyRef& copy() const { return copy_; }
  void on_begun() { has_begun_ = true; }  // by Node::begin_succession, which the rest need
  template <typename Function>
  auto with_succession(Function function) const {
    return copy_.call([&](Copy& copy) { return function(*copy.node()->succession()); });
  }

  // For `ccr status`. `detail` is asked for now and then, until the next stage.
  void set_stage(std::string stage, std::function<std::string()> detail = {});
  // Fails once the succession or its command has ended, or the pause is too long. Ask every millisecond or
  // so.
  Result<> may_go_on();
  Result<> wait_until(const std::function<Result<bool>()>& is_done);
  template <typename T>
  Result<> wait_for(const std::future<T>& future) {
    while (future.wait_for(kPollInterval) != std::future_status::ready) CCR_TRY(may_go_on());
    return {};
  }

  void begin_pause();    // which starts the timeout too
  void start_timeout();  // of --timeout; a thaw ends it
  Duration pause() const { return Clock::now() - paused_at_; }
  Result<protocol::Checkpoint> freeze();
  void limit_rehearsal();  // which may pause clients only for a moment; a thaw ends it
  Result<> thaw();

  // While it is frozen. The heirs get these as entries, which end at the position that comes back.
  Result<> send_pages(const image::Image& image, std::span<const PageNumber> pages);
  Result<> send_output(const protocol::Streams& before, const protocol::Streams& after);
  Result<protocol::Position> last_sent() const;

  Result<> await_swap();

 private:
  static constexpr Duration kPollInterval = 500us;

  Result<> send(ByteView pages, ByteView streams);

  Services& services_;
  const CopyRef copy_;
  const control::Upgrade& request_;
  const std::function<bool()>& caller_gone_;
  bool has_begun_ = false;
  std::string stage_;
  std::function<std::string()> detail_;
  Time paused_at_{};
  Time deadline_ = Time::max();
  Time rehearsal_deadline_ = Time::max();
  Time next_health_check_{};
};

}  // namespace ccr::host
