#include "archive/witnesses.h"

namespace ccr::archive {
namespace {

using protocol::Index;
using protocol::Member;
using protocol::Position;

Result<std::optional<Batch>> read_if_it_leads_to(Witnesses& witnesses, const Member& witness,
                                                 const Position& end, const Position& position,
                                                 Index stored) {
  std::optional<Batch> first;
  Position reached = position;
  while (reached.index < end.index) {
    Batch batch = CCR_TRY(witnesses.read_log(witness, reached, {stored}, end.index));
    if (batch.entries.empty()) break;
    reached = batch.entries.back().position;
    if (!first) first = std::move(batch);
  }
  if (reached != end) return std::nullopt;
  return first;
}

}  // namespace

Result<Prelude> find_prelude(Witnesses& witnesses, const protocol::Record& record, const Position& end) {
  Result<Prelude> none = Prelude{end};
  for (const Member& member : record.members()) {
    Result<Prelude> answer = witnesses.prelude(member, end);
    if (answer && !answer->entries.empty()) return answer;
    if (!answer) none = std::move(answer);
  }
  return none;
}

Result<std::optional<Batch>> read_up_to(Witnesses& witnesses, const protocol::Record& record,
                                        const std::vector<Member>& former, const WitnessState& end,
                                        const Position& position, Index stored) {
  Result<std::optional<Batch>> nothing;
  Result<Prelude> found = find_prelude(witnesses, record, end.checkpoint);
  if (!found) nothing = tl::unexpected(found.error());
  const Prelude prelude = std::move(found).value_or(Prelude{end.checkpoint});
  const auto first = std::ranges::find_if(prelude.entries,
                                          [&](const protocol::Entry& one) { return one.follows(position); });
  if (first != prelude.entries.end()) return Batch{end, {first, prelude.entries.end()}};
  for (const Member& witness : former) {
    Result<std::optional<Batch>> batch =
        read_if_it_leads_to(witnesses, witness, prelude.before, position, stored);
    if (batch && *batch) return batch;
    if (!batch) nothing = std::move(batch);
  }
  return nothing;
}

}  // namespace ccr::archive
