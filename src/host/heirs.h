// The new replicas of an upgrade or a resize: where they go, and how they are filled. They are whole only
// after finish, so no recovery can take one that holds neither the old state nor the new. One thread makes
// the calls, which block.
#pragma once

#include "host/incumbent.h"

namespace ccr::host {

class Heirs {
 public:
  // `record` is the incumbent's, and `spec` and `program` are the new ones.
  Heirs(Services& services, Incumbent& incumbent, const protocol::Record& record, const protocol::Spec& spec,
        const ByteView& program)
      : services_(services), incumbent_(incumbent), record_(record), spec_(spec), program_(program) {}
  Heirs(const Heirs&) = delete;
  Heirs& operator=(const Heirs&) = delete;
  ~Heirs();

  // The copies that an earlier upgrade left behind go within seconds, so this tries again while there are
  // any.
  template <typename Try>
  auto until_there_is_room(Try attempt) -> decltype(attempt()) {
    for (const Time limit = Clock::now() + kRoomLimit;; std::this_thread::sleep_for(250ms)) {
      auto result = attempt();
      if (result || Clock::now() >= limit || !has_spares()) return result;
      CCR_TRY(incumbent_.may_go_on());
    }
  }

  // Each goes beside the copy that it replaces, if it can.
  Result<> place_standby();
  Result<> place_witnesses(uint64_t resident_bytes);
  Result<> check_room_for_standby();  // after the witnesses, for one that will follow the swap
  const std::vector<protocol::Member>& members() const { return members_; }  // in the order of placing

  // Once the succession's log has begun at `start`. `hooks` need no dials, and no window if the guest will
  // not write `image`. `on_end` must end any wait of theirs.
  Result<> begin_fill(std::shared_ptr<const image::Image> image, const protocol::Checkpoint& start,
                      resync::SenderHooks hooks, bool is_urgent, std::function<void()> on_end);
  std::string describe_fill() const;
  Result<> await_blocks();
  Result<> finish(protocol::Index last);  // of the entries that follow them

 private:
  static constexpr Duration kRoomLimit = 10s;

  bool has_spares() const;
  Result<> place(protocol::Role role);
  Result<protocol::Member> place_second_witness(uint64_t resident_bytes);
  Result<> add(const protocol::Member& heir);

  Services& services_;
  Incumbent& incumbent_;
  const protocol::Record& record_;
  const protocol::Spec& spec_;
  const ByteView& program_;
  std::vector<protocol::Member> members_;

  std::unique_ptr<resync::Sender> sender_;
  std::function<void()> on_end_;
  std::atomic<bool> has_blocks_ = false;
  std::optional<std::promise<Result<protocol::Index>>> last_;  // until it is given
  std::future<Result<>> sent_;
};

}  // namespace ccr::host
