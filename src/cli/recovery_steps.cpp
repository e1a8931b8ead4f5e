#include "cli/recovery_steps.h"

#include "base/json.h"
#include "cli/backup_link.h"
#include "cli/terminal.h"
#include "protocol/recovery/best_copy.h"

namespace ccr::cli {
namespace {

using protocol::Mark;

constexpr Duration kExtensionLimit = 24h;  // the host gives up by itself once a link or its disk stalls
constexpr Duration kReadingPollInterval = 200ms;

Result<Mark> extend(const Cluster& cluster, const control::Extension& request) {
  const std::string& host = request.witness.host;
  const Ticker ticker(
      fmt::format("the witness on {} is {} stopgap logs", host, request.dry_run ? "checking" : "taking"));
  Mark last;
  const auto talk = [&](net::BlockingLink& link) -> Result<> {
    link.set_timeout(kExtensionLimit);
    CCR_TRY(link.send_json(request));
    const Json answer = CCR_TRY(link.receive_json());
    return reading_json("its answer", [&]() -> Result<> {
      if (answer.contains("error"))
        return tl::unexpected(Error{answer.at("error"), answer.value("stale", false) ? ESTALE : 0});
      answer.at("last").get_to(last);
      return {};
    });
  };
  const Result<> done = with_backup_link(cluster, request.witness.address, control::kExtendPurpose, talk);
  if (done) return last;
  return tl::unexpected(
      Error{fmt::format("the witness on {} cannot take the stopgap logs ({})", host, done.error().message),
            done.error().code});
}

// What is left of a bridge stands in for it, if it still goes further than its witness.
void add_salvaged(Evidence& evidence, protocol::CopyId damaged, const CopyAnswer& saved) {
  const auto stand_in = [&](protocol::Record& record) {
    if (!record.bridge || record.bridge->log.id != damaged) return;
    const auto is_as_far = [&](const CopyAnswer& copy) {
      return copy.member.id == record.bridge->witness.id && copy.index >= saved.index;
    };
    if (std::ranges::any_of(evidence.copies, is_as_far)) return;
    record.bridge->log = saved.member;
    record.replies_lost = true;
  };
  evidence.copies.push_back(saved);
  if (evidence.stored) stand_in(*evidence.stored);
  for (CopyAnswer& copy : evidence.copies) stand_in(copy.record);
}

// No host has that copy yet, so the logs are checked against it only by the real run.
void extend_salvaged(Evidence& evidence, const CopyAnswer& saved, Repairs& repairs) {
  for (control::Extension& request : plan_extensions(evidence, true)) {
    if (request.witness != saved.member) continue;
    const Mark end = mark_of(saved);
    const protocol::History held = protocol::Log({.term = end.term, .index = end.index}).history();
    const std::vector<protocol::Stretch> chain = furthest_chain(held, request.stretches);
    if (chain.empty()) continue;
    request.least = chain.back().last;
    evidence.on_extended(request.witness, request.least);
    repairs.extensions.push_back(std::move(request));
  }
}

// Only force may use part of a damaged copy.
void rehearse_salvages(const Cluster& cluster, Case& found, bool force, Repairs& repairs) {
  for (const auto& [address, copy] : found.unusable) {
    repairs.findings += fmt::format("; on {}, {}", copy.host, copy.describe());
    if (!force || copy.id == 0) continue;
    const Ticker ticker("checking what is left of the copy on " + copy.host);
    if (const Result<control::CopyReport> saved = cluster.host(address).salvage(copy.id, false)) {
      repairs.findings += fmt::format(", and epoch {} is its last that checks out", saved->epoch);
      repairs.salvages.push_back({address, copy.id, *saved});
      add_salvaged(found.evidence, copy.id, answer_in(*saved));
      extend_salvaged(found.evidence, answer_in(*saved), repairs);
    } else if (saved.error().code == 0) {
      repairs.findings += fmt::format(", and no epoch of it checks out ({})", saved.error().message);
    } else {
      repairs.failure =
          fail("{} could not check {} ({})", copy.host, copy.path, saved.error().message).value();
    }
  }
  if (!force && !found.unusable.empty())
    repairs.findings += "; mend that, or --force takes the last epoch that checks out";
}

Result<> await_stopgap_lists(const Cluster& cluster, const Case& found) {
  for (const std::string& address : found.reading_logs) {
    const Ticker ticker(address + " is reading its stopgap logs");
    while (CCR_TRY(cluster.host(address).report()).is_reading_stopgaps)
      CCR_TRY(cluster.pause(kReadingPollInterval));
  }
  if (found.reading_logs.empty()) return {};
  return tl::unexpected(Error{"a host was still reading its stopgap logs; try again", ESTALE});
}

// The operator gives a log up by moving its files, since the best copy may be in its host's memory. But not a
// file of which force takes a part, as up to some damage: that would lose more.
Result<> check_nothing_is_passed_over(const Case& found, const Recovery& plan) {
  Mark unaided = plan.reach;
  for (const auto& [witness, end] : found.evidence.extended_from) {
    if (plan.record.names(witness)) unaided = end;
  }
  const auto is_taken = [&](const Case::LogPiece& piece) {
    return std::ranges::any_of(found.log_pieces, [&](const Case::LogPiece& other) {
      return other.address == piece.address && other.path == piece.path && other.last > unaided &&
             other.last <= plan.reach;
    });
  };
  std::map<std::string, std::set<std::string>> files;
  for (const Case::LogPiece& piece : found.log_pieces) {
    if (piece.last > plan.reach && !is_taken(piece)) files[piece.address].insert(piece.path);
  }
  for (const protocol::Stretch& log : found.evidence.stopgaps) {
    if (log.last > plan.reach &&
        std::ranges::count(found.log_pieces, log.address, &Case::LogPiece::address) == 0)
      files[log.address].insert("in the folder `stopgaps`, and its host must restart");  // before 0.6.0
  }
  if (files.empty() && !plan.passes_over_a_copy) return {};
  std::string listed;
  for (const auto& [address, paths] : files)
    listed += fmt::format("; at {} that is {}", address, fmt::join(paths, " "));
  return fail(
      "force would go on from {}: {}. Mend such a copy, and find a witness that such a log joins. To give "
      "their replies up, stop the copy's host, and move the log away{}",
      plan.source, plan.loss, listed);
}

}  // namespace

Result<Repairs> rehearse_repairs(const Cluster& cluster, Case& found, bool force) {
  CCR_TRY(await_stopgap_lists(cluster, found));
  Repairs repairs;
  Evidence& evidence = found.evidence;
  for (control::Extension& request : plan_extensions(evidence, force)) {
    const Result<Mark> last = extend(cluster, request);
    if (!last && !repairs.failure) repairs.failure = last.error();
    if (!last || *last == Mark()) continue;
    request.least = *last;
    evidence.on_extended(request.witness, *last);
    repairs.extensions.push_back(std::move(request));
  }
  if (evidence.is_empty() || !plan_recovery(evidence, false))
    rehearse_salvages(cluster, found, force, repairs);
  return repairs;
}

Result<Plan> make_plan(const Cluster& cluster, Case& found, bool force, const std::string& side) {
  const auto plan = [&]() -> Result<Recovery> {
    if (found.evidence.is_empty()) return fail("no running host has a whole copy");
    return plan_recovery(found.evidence, force, side);
  };
  const Result<Recovery> first = plan();
  if (first && first->kind <= Recovery::Kind::kPutBack) return Plan{*first};
  if (!found.unreached.empty())
    return fail("{}; reach it or stop it, since it may hold the best copy", found.unreached);
  if (first && !first->parent.has_notaries() && !found.withheld.empty()) return fail("{}", found.withheld);
  if (first && first->kind == Recovery::Kind::kSafe) return Plan{*first};

  Repairs repairs = CCR_TRY(rehearse_repairs(cluster, found, force));
  CCR_TRY(cluster.pause(0s));
  Result<Recovery> best = plan();
  if (!best || best->kind == Recovery::Kind::kForced) {
    if (const Error gap = repairs.failure.value_or(Error{found.withheld}); !gap.message.empty()) {
      return tl::unexpected(
          Error{gap.message + "; that may hide replies, so mend it, or give them up by stopping that host",
                gap.code});
    }
  }
  if (!best) return fail("{}{}", best.error().message, repairs.findings);
  if (best->kind == Recovery::Kind::kForced) CCR_TRY(check_nothing_is_passed_over(found, *best));
  best->doubt = (first ? first->doubt : first.error().message) + repairs.findings;
  repairs.extensions = needed_extensions(found.evidence, *best, std::move(repairs.extensions));
  std::erase_if(repairs.salvages,
                [&](const Salvage& one) { return !best->record.names(one.saved.member.id); });
  Result<Fence> fence = best->kind == Recovery::Kind::kForced ? Fence::plan(found.evidence) : Fence();
  if (!fence) {
    return fail("{}. Or `ccr recover {} --as NAME --port PORT` starts a new workload from {}: {}",
                fence.error().message, found.spec.name, best->source, best->loss);
  }
  return Plan{std::move(*best), std::move(repairs), std::move(*fence)};
}

Result<protocol::Member> make_salvage(const Cluster& cluster, const Salvage& salvage) {
  const std::string& host = salvage.saved.member.host;
  const Ticker ticker("saving what is left of the copy on " + host);
  const Result<control::CopyReport> saved = cluster.host(salvage.address).salvage(salvage.damaged, true);
  if (!saved) return fail("{} cannot save what is left of its copy ({})", host, saved.error().message);
  if (saved->index < salvage.saved.index)
    return fail("the copy on {} now ends at epoch {}", host, saved->epoch);
  return saved->member;
}

// The fence goes first, since a witness may take entries that the old history would have dropped.
Result<> take_steps(const Cluster& cluster, Plan& plan) {
  const auto promise = [&](const protocol::Notary& notary, const protocol::PromiseRequest& request) {
    return cluster.notaries->promise(notary.address, request);
  };
  const auto stop = [&](const protocol::Member& copy, protocol::Term term) {
    return cluster.host(copy.address).fence(copy.id, term);
  };
  CCR_TRY(plan.fence.raise(promise, stop));
  if (plan.recovery.kind == Recovery::Kind::kForced) CCR_TRY(cluster.pause(protocol::kLeaseOutwait));
  protocol::Record& record = plan.recovery.record;
  for (const Salvage& salvage : plan.repairs.salvages) {
    const protocol::CopyId saved = CCR_TRY(make_salvage(cluster, salvage)).id;
    const auto rename = [&](protocol::CopyId& id) {
      if (id == salvage.saved.member.id) id = saved;
    };
    std::ranges::for_each(record.replicas, rename, &protocol::Member::id);
    std::ranges::for_each(record.outdone, rename);
    if (record.bridge) rename(record.bridge->log.id);
    if (record.bridge) rename(record.bridge->witness.id);
    for (control::Extension& request : plan.repairs.extensions) rename(request.witness.id);
  }
  for (const control::Extension& request : plan.repairs.extensions) {
    if (CCR_TRY(extend(cluster, request)) < request.least)
      return tl::unexpected(
          Error{"the witness on " + request.witness.host + " has changed meanwhile", ESTALE});
  }
  return {};
}

}  // namespace ccr::cli
