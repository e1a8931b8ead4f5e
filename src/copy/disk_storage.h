// A witness's Storage.
#pragma once

#include "copy/scrubber.h"
#include "copy/storage.h"
#include "witness/store.h"

namespace ccr::copy {

inline constexpr Duration kAwaitRoomInterval = 1s;

class DiskStorage final : public Storage {
 public:
  DiskStorage(Scrubber& scrubber, net::Loop& loop, std::shared_ptr<witness::Store> store, bool to_fill);
  ~DiskStorage() override { store_->cancel_fill(); }

  protocol::Ticket store_term(protocol::Term term) override;
  protocol::Ticket store_entry(const protocol::Entry& entry) override { return store_->append(entry); }
  protocol::Ticket store_truncation(protocol::Index keep_through) override {
    return store_->truncate(keep_through);
  }
  void apply(const protocol::Entry& entry) override;
  void remember(const protocol::Record& record) override { store_->save_record(record); }

  Result<protocol::Ticket> stored() override;
  bool backlogged() const override { return store_->backlogged() || lacks_room(); }
  bool lacks_room() const override { return store_->wait() != witness::Wait::kNone; }
  Time work(Time now) override;
  uint64_t disk_bytes() const override { return store_->disk_bytes(); }

  std::shared_ptr<image::BlockSink> sink() override { return to_fill_ ? store_ : nullptr; }
  void mark_digest(protocol::Index index, Time now) override;
  DigestWork take_digest(protocol::Index index) override;
  image::Doubt* doubt() override { return &store_->doubt(); }
  void clear_of_doubt(protocol::Index through) override { store_->clear_of_doubt(through); }
  void condemn(const Error& damage) override { health_->report(damage); }

  // Damage fails it only while a primary could replace it. A restore may still get past a damaged file.
  void set_replaceable(bool replaceable) { replaceable_ = replaceable; }
  const std::shared_ptr<witness::Store>& store() const { return store_; }
  // An idle witness tries a write now and then. Nothing unless that, or a term, has been waiting for too
  // long.
  std::optional<Duration> stall(Time now) const;
  // The restore sets how many percent are read, and then drops this.
  std::shared_ptr<std::atomic<int>> begin_restore();
  void end_restore(bool has_succeeded) { has_failed_restore_ = !has_succeeded; }
  bool has_failed_restore() const { return has_failed_restore_; }  // the last one
  std::string describe_delay(Time now) const;                      // for `ccr status`, if there is any

  // One that has failed for lack of room could still be restored from, once nobody has entries for it.
  void on_entries_offered(Time now) { offered_ = now; }
  bool awaits_room(Time now) const {
    return witness::is_lack_of_room(stored_.error()) && now - offered_ < kAwaitRoomInterval &&
           !store_->could_free_room();
  }

 private:
  std::shared_ptr<witness::Store> store_;
  std::shared_ptr<StoreHealth> health_;
  bool replaceable_ = true;
  bool has_failed_restore_ = false;
  bool to_fill_;
  net::Watch watch_;
  Result<protocol::Ticket> stored_ = 0;
  protocol::Index released_ = 0;
  protocol::Index digest_at_ = 0;
  witness::Hold digest_hold_;
  Time digest_expiry_;
  protocol::Ticket term_ticket_ = 0;
  Time term_asked_{};
  Time last_write_ = Clock::now();
  Time probed_{};
  Time offered_{};
  std::optional<Time> merge_behind_;  // when it last slowed the guest
  std::weak_ptr<std::atomic<int>> restored_percent_;
};

}  // namespace ccr::copy
