#include "witness/disk_budget.h"

#include <sys/stat.h>

#include <algorithm>

namespace ccr::witness {
namespace {

// As much again for the merge's scratch files and for what the image gains, and half each for the blocks of
// one step and for the log that comes meanwhile.
constexpr uint64_t kRoomPerLogByte = 3;
// It is in the manifest, in the next one and in the log, and a primary on this host may have spilled it.
constexpr uint64_t kRoomPerCheckpointByte = 4;

std::optional<dev_t> file_system_of(const Path& folder) {
  struct stat status{};
  return ::stat(folder.c_str(), &status) == 0 ? std::optional(status.st_dev) : std::nullopt;
}

}  // namespace

std::shared_ptr<DiskBudget> budget_for(const Path& folder,
                                       const std::vector<std::shared_ptr<DiskBudget>>& known) {
  const std::optional<dev_t> own = file_system_of(folder);
  for (const std::shared_ptr<DiskBudget>& budget : known) {
    if (!own || own == file_system_of(budget->folder())) return budget;
  }
  return std::make_shared<DiskBudget>(folder);
}

bool DiskBudget::Room::wants_merge(uint64_t log_bytes) const {
  return log_bytes > 0 && std::cmp_less(in_all, kRoomPerLogByte * log_bytes);
}

DiskBudget::Account::Account(DiskBudget& budget, std::function<void()> on_pressure)
    : budget_(budget), on_pressure_(std::move(on_pressure)) {
  const std::scoped_lock lock(budget_.mutex_);
  budget_.accounts_.push_back(this);
}

DiskBudget::Account::~Account() {
  set({});
  const std::scoped_lock lock(budget_.mutex_);
  budget_.accounts_.remove(this);
}

void DiskBudget::Account::set(const Needs& needs) {
  const std::scoped_lock lock(budget_.mutex_);
  const Needs before = std::exchange(needs_, needs);
  budget_.total_.reserved += needs.reserved - before.reserved;
  budget_.total_.slack += needs.slack - before.slack;
  budget_.total_.passing += needs.passing - before.passing;
  budget_.freeing_ += size_t{needs.is_freeing} - size_t{before.is_freeing};
}

bool DiskBudget::Loan::grow(uint64_t bytes) {
  if (!budget_.admits(bytes, budget_.lent_bytes_)) return false;
  budget_.lent_bytes_ += bytes;
  bytes_ += bytes;
  return true;
}

DiskBudget::Room DiskBudget::room() const {
  const std::scoped_lock lock(mutex_);
  return sum_up();
}

uint64_t DiskBudget::room_for_checkpoint() const {
  const std::scoped_lock lock(mutex_);
  const int64_t spare = sum_up().in_all + static_cast<int64_t>(total_.passing);
  return std::max<int64_t>(spare, 0) / std::max<size_t>(accounts_.size(), 1) / kRoomPerCheckpointByte;
}

DiskBudget::Room DiskBudget::sum_up() const {
  const auto at_hand = static_cast<int64_t>(free_ - total_.reserved - kFloorBytes);
  return {at_hand, at_hand + static_cast<int64_t>(total_.slack), free_, freeing_ > 0};
}

// A disk that cannot be asked will fail its writes too, which say why.
DiskBudget::Room DiskBudget::look() {
  std::vector<std::function<void()>> calls;
  {
    const std::scoped_lock turn(looking_);
    const Result<uint64_t> free = free_bytes(0);
    const std::scoped_lock lock(mutex_);
    free_ = free.value_or(free_);
    const Room now = sum_up();
    const bool is_short = now.wants_slack() || std::ranges::any_of(accounts_, [&](const Account* account) {
                            return now.wants_merge(account->needs_.mergeable);
                          });
    if (std::exchange(was_short_, is_short) || is_short) {
      for (const Account* account : accounts_) calls.push_back(account->on_pressure_);
    }
  }
  for (const std::function<void()>& call : calls) call();
  return room();
}

Result<uint64_t> DiskBudget::free_bytes(uint64_t inodes) const { return files_.free_bytes(folder_, inodes); }

bool DiskBudget::admits(uint64_t bytes, uint64_t held) {
  const Room now = look();
  return std::cmp_greater_equal(now.at_hand, bytes) && std::cmp_greater_equal(now.in_all, held + bytes);
}

}  // namespace ccr::witness
