#include "cli/rescue.h"

#include "backup/first_checkpoint.h"
#include "base/json.h"
#include "cli/backup_link.h"
#include "cli/lifecycle.h"
#include "cli/recovery_steps.h"
#include "cli/restore.h"
#include "cli/terminal.h"
#include "protocol/record/current_spec.h"
#include "protocol/recovery/best_copy.h"

namespace ccr::cli {
namespace {

constexpr Duration kReadingLimit = 1h;  // a witness says nothing while it replays its log

// A copy as its host sends it: a backup's file, and the entries that follow.
class CopyOrigin final : public Origin {
 public:
  CopyOrigin(net::BlockingLink& link, protocol::Spec settings)
      : link_(link), reader_(backup::receive_file(link)), settings_(std::move(settings)) {}

  Result<backup::Head> read_head() override {
    backup::Head head = CCR_TRY(reader_.read_head());
    head.description.spec = with_image_of(head.description.spec, settings_);
    description_ = head.description;
    return head;
  }

  std::string describe_moment() const override { return "the last epoch of its best copy"; }

  Result<> put_into(image::StoredSink& sink, const protocol::Spec& /*made*/) override {
    CCR_TRY(sink.begin({{description_.position, backup::first_checkpoint(description_).streams}}));
    while (const std::optional<backup::Block> block = CCR_TRY(reader_.next_block()))
      CCR_TRY(sink.put(block->number, block->encoded));
    std::vector<protocol::Entry> epoch;  // the last may never end
    while (true) {
      const backup::Received received = CCR_TRY(backup::receive_reply(link_));
      if (received.kind == backup::Reply::kDone) return {};
      Reader reader(received.body);
      if (epoch.emplace_back(CCR_TRY(protocol::read_entry(reader))).position.ends_epoch == 0) continue;
      for (const protocol::Entry& entry : std::exchange(epoch, {})) CCR_TRY(sink.add(entry));
    }
  }

 private:
  net::BlockingLink& link_;
  backup::FileReader reader_;
  protocol::Spec settings_;  // of the last record
  backup::Description description_;
};

Result<> create_from(const Cluster& cluster, const control::Extension& request,
                     const protocol::Spec& settings, const Rescue& wish) {
  const auto talk = [&](net::BlockingLink& link) -> Result<> {
    link.set_timeout(kReadingLimit);
    CCR_TRY(link.send_json(request));
    Restore restore(std::make_unique<CopyOrigin>(link, settings), request.witness.host, wish.cancels_timer);
    const Blueprint blueprint = CCR_TRY(restore.plan(wish.given, wish.flags, {}, {}));
    CCR_TRY(check_unclaimed(cluster, {&blueprint.spec, 1}));
    PrimaryChooser chooser(cluster);
    return create_workload(cluster, blueprint, chooser);
  };
  return with_backup_link(cluster, request.witness.address, control::kRescuePurpose, talk);
}

}  // namespace

Result<> rescue(const Cluster& cluster, Case found, const Rescue& wish) {
  const std::string& name = wish.given.name;
  if (name == found.spec.name || wish.given.claim_shared_with(found.spec))
    return fail("it may still serve, so --as needs another name and other ports");
  const Repairs repairs = CCR_TRY(rehearse_repairs(cluster, found, true));
  if (repairs.failure) return tl::unexpected(*repairs.failure);
  for (const std::string& gap : std::set{found.unreached, found.withheld}) {
    if (!gap.empty()) note("warning: there may be a better copy, since " + gap);
  }
  const protocol::recovery::BestCopy best = CCR_TRY(choose_copy(found.evidence, wish.side));
  const std::string origin =
      fmt::format("from the copy of {} on {}: {}", found.spec.name, best.member.host, best.loss);
  const Evidence& evidence = found.evidence;
  const protocol::Record last = find_last_record(evidence).record;
  const protocol::Mark reach = mark_of(*evidence.find_copy(best.member.id));
  const bool is_safe = reach >= evidence.last_note(last) && plan_recovery(evidence, false);
  CCR_TRY(
      wish.approve({generation_of(last), is_safe, is_safe ? protocol::Mark() : reach}, "started " + origin));
  if (wish.is_dry_run) {
    say("{} would start {}", name, origin);
    return {};
  }
  control::Extension request{best.member};
  for (const control::Extension& extension : repairs.extensions) {
    if (extension.witness == best.member) request = extension;
  }
  for (const Salvage& salvage : repairs.salvages) {
    if (salvage.saved.member == best.member) request.witness = CCR_TRY(make_salvage(cluster, salvage));
  }
  CCR_TRY(create_from(cluster, request, last.spec, wish));
  cluster.log_event(name, "started " + origin);
  say("{} has started {}; {} is left as it is, and may serve again", name, origin, found.spec.name);
  return {};
}

}  // namespace ccr::cli
