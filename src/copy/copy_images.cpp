// How a Copy's image comes from an earlier copy, and passes on to a later one.
#include "copy/copy.h"

namespace ccr::copy {
namespace {

constexpr Duration kCatchUpLimit = 200ms;
constexpr Duration kGatewaysTellWithin = 3s;  // of how long their clients have waited

}  // namespace

// A whole standby that no record names. It leads once one names it as the primary.
Result<> Copy::start_heir(std::shared_ptr<image::Image> image, const protocol::Checkpoint& checkpoint,
                          std::optional<Bequest> bequest) {
  use_memory(std::move(image));
  make_node();
  const Time now = Clock::now();
  node_->start_empty(now);
  node_->replica()->on_seeded(checkpoint);
  node_->replica()->on_filled();
  upgrade_stage_ = "its program or its size has just changed";
  upgrade_blamed_until_ = now + kGatewaysTellWithin;
  if (!bequest) return {};
  loan_ = std::move(bequest->loan);
  rejoin_.go_on_from(spec_, std::move(bequest->lineage), checkpoint.position);
  if (bequest->standby) rejoin_.expect(*bequest->standby, now);
  return {};
}

Result<LentWindow> Copy::lend_window() {
  if (resync_ || next_resync_) return fail("a resync is under way");
  if (!driver_) return LentWindow{};
  lent_window_.reset();
  lent_window_ = std::make_shared<CopyWindow>(*driver_);
  const std::weak_ptr<CopyWindow> lent = lent_window_;
  const auto take_back = [this, lent] {
    if (!lent.expired()) lent_window_.reset();
  };
  return LentWindow{window_hooks(mailbox(), [lent] { return lent.lock().get(); }),
                    [inbox = mailbox(), take_back] { inbox.post(take_back); }};
}

Result<Bequest> Copy::offer_image(const protocol::Spec& next, ImagePatch patch) {
  const protocol::Succession& succession = *node_->succession();
  if (!succession.failure().empty()) return fail("{}", succession.failure());
  const protocol::Log& log = primary() != nullptr ? primary()->log() : node_->replica()->holding()->log;
  Bequest bequest{{offer_.emplace(next.conversion).state(), std::move(patch)}, {}, {}};
  if (rejoin_.is_trusted() && !node_->record().dispute.open)
    bequest.lineage = Trail(spec_, log, log.last().index).lineage();
  for (const PageNumber page : bequest.loan.patch.pages) image::add_pages(bequest.lineage.pages, page);
  if (const protocol::Member* standby = node_->record().any_standby()) bequest.standby = *standby;
  return bequest;
}

// Before the guest may be let run.
void Copy::tend_succession(Time now) {
  if (loan_) take_loan();
  const protocol::Succession* succession = node_->succession();
  const bool is_frozen = succession != nullptr && succession->freezes_guest();
  if (is_frozen) {
    upgrade_stage_ = succession->stage();
    upgrade_blamed_until_ = now + kGatewaysTellWithin;
  }
  if (!offer_) return;
  const bool has_won = node_->record().spec.conversion == offer_->conversion();
  const protocol::Replica* replica = node_->replica();  // so its guest has ended
  if ((!has_won && !is_frozen) || (replica != nullptr && !replica->is_complete())) {
    offer_.reset();
  } else if (has_won && replica != nullptr) {
    discard("its heir has its memory");
    offer_->give();
  }
}

// Without its image, an heir that a record names must be seen to be gone, so that a witness restores.
void Copy::take_loan() {
  if (*loan_->state == LoanState::kOffered) return;
  const Result<> patched = *loan_->state == LoanState::kGiven ? loan_->patch.apply_to(*image())
                                                              : fail("the old primary has kept its memory");
  if (!patched) return discard(patched.error().message);
  loan_.reset();
}

// A standby that `ccr verify` has outvoted does not know it, but its primary does.
OldImage Copy::close_for_image(std::string reason) {
  discard(std::move(reason));
  OldImage old{spec_, loan_ || offer_ ? nullptr : image()};
  const protocol::Replica* replica = node_->replica();
  if (const auto mirror = std::dynamic_pointer_cast<image::Mirror>(storage_->sink()))
    mirror->cancel();  // its fill
  if (!old.image || replica == nullptr || !replica->is_complete()) return old;
  memory_->hurry();
  for (const Time limit = Clock::now() + kCatchUpLimit; !memory_->caught_up() && Clock::now() < limit;)
    memory_->work(Clock::now());
  if (memory_->caught_up() && memory_->stored() && rejoin_.is_trusted() && !node_->record().dispute.open)
    old.lineage = Trail(spec_, replica->holding()->log, replica->holding()->applied).lineage();
  return old;
}

image::Lineage Copy::lineage_for_resync() {
  return node_->record().dispute.open ? image::Lineage() : rejoin_.lineage(primary()->log());
}

void Copy::tend_images(Time now) {
  if (protocol::Primary* leading = primary()) {
    rejoin_.on_leading(spec_, *leading, now);
  } else if (memory_ != nullptr) {
    rejoin_.on_following(node_->record().primary, member_);
  } else if (disk_ != nullptr) {
    ask_for_renewal();
  }
}

}  // namespace ccr::copy
