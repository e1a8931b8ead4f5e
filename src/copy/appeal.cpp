#include "copy/appeal.h"

#include <spdlog/spdlog.h>

#include "control/client.h"
#include "copy/copy.h"

namespace ccr::copy {
namespace {

constexpr Duration kAppealInterval = 1s;

}  // namespace

Appeal judge_appeal(const control::Verification& compared, const protocol::Member& replica) {
  std::vector<uint64_t> others;
  std::optional<uint64_t> own;
  for (const control::CopyDigest& copy : compared.copies) {
    if (!copy.error.empty()) {
      if (copy.role == protocol::Role::kPrimary) return Appeal::kUndecided;
    } else if (copy.host == replica.host && copy.role == replica.role) {
      own = copy.digest;
    } else {
      others.push_back(copy.digest);
    }
  }
  if (!own) return Appeal::kUndecided;
  if (std::ranges::count(others, *own) > 0) return Appeal::kWon;
  return others.size() > 1 ? Appeal::kLost : Appeal::kUndecided;
}

void Copy::tend_doubt(const protocol::Replica& replica, Time now) {
  image::Doubt* doubt = storage_->doubt();
  if (doubt == nullptr) return;
  const protocol::Record& record = node_->record();
  // A restore must learn that a witness is of no use to it.
  doubt->set_can_appeal(record.names(member_.id) && (disk_ == nullptr || replica.is_following(now)));
  if (!doubt->is_open() || !doubt->can_appeal() || now < next_appeal_ || !storage_->stored()) return;
  next_appeal_ = Time::max();
  spdlog::warn("{}: the {}'s {}, so the copies are compared", spec_.name, name_of(member_.role),
               doubt->failure().message);
  in_background(
      [&services = services_, address = record.primary.address, workload = spec_.id, id = member_.id] {
        return control::Client(services.security, address, services.workers.stop_token())
            .verify(workload, id);
      },
      [this, failed = doubt->failed()](const Result<control::Verification>& compared) {
        on_appeal_heard(compared ? judge_appeal(*compared, node_->self()) : Appeal::kUndecided, failed);
      });
}

void Copy::on_appeal_heard(Appeal appeal, protocol::Index failed) {
  next_appeal_ = Clock::now() + kAppealInterval;
  if (node_->replica() == nullptr || storage_->doubt() == nullptr) return;
  // It may be the last of those that outvoted the primary.
  if (appeal == Appeal::kWon || std::ranges::count(node_->record().dispute.agreeing, member_.id) > 0) {
    storage_->clear_of_doubt(failed);
  } else if (appeal == Appeal::kLost) {
    storage_->condemn(storage_->doubt()->failure());
  }
}

}  // namespace ccr::copy
