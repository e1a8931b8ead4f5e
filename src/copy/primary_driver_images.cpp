// How a primary's image comes from an earlier copy, and passes on to a later one.
#include "copy/primary_driver.h"

namespace ccr::copy {
namespace {

constexpr Duration kCatchUpLimit = 200ms;
constexpr Duration kGatewaysTellWithin = 3s;  // of how long their clients have waited

}  // namespace

void PrimaryDriver::inherit(std::optional<Bequest> bequest, const protocol::Position& position, Time now) {
  upgrade_stage_ = "its program or its size has just changed";
  upgrade_blamed_until_ = now + kGatewaysTellWithin;
  if (!bequest) return;
  loan_ = std::move(bequest->loan);
  rejoin_.go_on_from(spec_, std::move(bequest->lineage), position);
  if (bequest->standby) rejoin_.expect(*bequest->standby, now);
}

Result<LentWindow> PrimaryDriver::lend_window() {
  if (resync_ || next_resync_) return fail("a resync is under way");
  if (!driver_) return LentWindow{};
  lent_window_.reset();
  lent_window_ = std::make_shared<CopyWindow>(*driver_);
  const std::weak_ptr<CopyWindow> lent = lent_window_;
  const auto take_back = [this, lent] {
    if (!lent.expired()) lent_window_.reset();
  };
  return LentWindow{window_hooks(loop_.mailbox(), [lent] { return lent.lock().get(); }),
                    [inbox = loop_.mailbox(), take_back] { inbox.post(take_back); }};
}

Result<Bequest> PrimaryDriver::offer_image(const protocol::Spec& next, ImagePatch patch) {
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
void PrimaryDriver::tend_succession(Time now) {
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
void PrimaryDriver::take_loan() {
  if (*loan_->state == LoanState::kOffered) return;
  const Result<> patched = *loan_->state == LoanState::kGiven ? loan_->patch.apply_to(*memory_.image())
                                                              : fail("the old primary has kept its memory");
  if (!patched) return discard(patched.error().message);
  loan_.reset();
}

image::Lineage PrimaryDriver::lineage_for_resync() {
  return node_->record().dispute.open ? image::Lineage() : rejoin_.lineage(primary()->log());
}

// A standby that `ccr verify` has outvoted does not know it, but its primary does.
OldImage PrimaryDriver::give_up_image() {
  OldImage old{spec_, loan_ || offer_ ? nullptr : memory_.image()};
  const protocol::Replica* replica = node_->replica();
  if (const auto mirror = std::dynamic_pointer_cast<image::Mirror>(memory_.sink()))
    mirror->cancel();  // its fill
  if (!old.image || replica == nullptr || !replica->is_complete()) return old;
  memory_.hurry();
  for (const Time limit = Clock::now() + kCatchUpLimit; !memory_.caught_up() && Clock::now() < limit;)
    memory_.work(Clock::now());
  if (memory_.caught_up() && memory_.stored() && rejoin_.is_trusted() && !node_->record().dispute.open)
    old.lineage = Trail(spec_, replica->holding()->log, replica->holding()->applied).lineage();
  return old;
}

}  // namespace ccr::copy
