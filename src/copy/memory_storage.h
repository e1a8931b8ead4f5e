// The Storage of a standby or a primary: an image in memory. While it is a standby's, it patches the image
// with released entries, a little at a time, and keeps a guest parked on it.
#pragma once

#include <deque>

#include "channel/guest_process.h"
#include "copy/batching.h"
#include "copy/services.h"
#include "copy/storage.h"
#include "image/mirror.h"

namespace ccr::copy {

inline constexpr Duration kProgramPollInterval = 500us;

class MemoryStorage final : public Storage {
 public:
  MemoryStorage(Services& services, const protocol::Spec& spec, std::shared_ptr<image::Image> image);
  ~MemoryStorage() override;

  Result<> prepare_to_fill();

  void apply(const protocol::Entry& entry) override;
  bool ready_to_run() const override { return parked_ && parked_->ready() && !is_in_doubt(); }
  Result<protocol::Ticket> stored() override {
    return health_.map([] { return protocol::Ticket{0}; });
  }
  bool backlogged() const override;
  bool is_far_behind() const override;
  Time work(Time now) override;
  std::shared_ptr<image::BlockSink> sink() override { return mirror_; }
  void mark_digest(protocol::Index index, Time now) override;
  DigestWork take_digest(protocol::Index index) override;
  image::Doubt* doubt() override { return mirror_ ? &mirror_->doubt() : nullptr; }
  void clear_of_doubt(protocol::Index through) override { mirror_->doubt().clear(through); }
  void condemn(const Error& damage) override { health_ = tl::unexpected(damage); }

  const std::shared_ptr<image::Image>& image() const { return image_; }
  channel::GuestOptions guest_options() const;
  std::string take_parking_failure() { return std::exchange(parking_failure_, {}); }  // it tries again
  // For a new guest. Otherwise the program is known by the time that one resumes.
  Result<> inspect_program();
  const channel::ProgramInfo& program() const { return program_; }
  void hurry() { is_in_batch_ = !backlog_.empty(); }  // for a takeover: no entry waits for later ones
  bool caught_up() const { return backlog_.empty(); }
  // Once caught_up(). Null while its program is being checked. From then on only the guest writes the image.
  Result<std::unique_ptr<channel::GuestProcess>> resume_guest();

 private:
  struct Waiting {
    protocol::Entry entry;
    Time since;
  };

  bool is_in_doubt() const { return mirror_ && mirror_->doubt().is_open(); }
  Duration lag() const;
  Time batch_due();
  Result<> apply_backlog(Time until);
  void book_for_child();
  void keep_guest_parked(Time now);
  Result<bool> check_program();  // on another thread: false until that is done, and then true for one start

  Services& services_;
  const protocol::Spec& spec_;
  std::shared_ptr<image::Image> image_;
  std::shared_ptr<image::Mirror> mirror_;
  std::deque<Waiting> backlog_;
  uint64_t backlog_bytes_ = 0;
  Batching batching_;
  bool is_in_batch_ = false;
  Result<> health_;

  std::unique_ptr<channel::GuestProcess> parked_;
  std::future<Result<channel::ProgramInfo>> program_check_;
  Time next_parking_check_{};
  std::string parking_failure_;
  channel::ProgramInfo program_{.protects_after_fill = true};  // until it is known

  MemoryBudget::Booking for_child_;

  protocol::Index digest_at_ = 0;
  std::shared_ptr<image::DigestScan> digest_;
  Time digest_expiry_;
};

}  // namespace ccr::copy
