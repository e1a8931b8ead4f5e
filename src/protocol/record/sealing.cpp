#include "protocol/record/sealing.h"

#include <algorithm>

#include "protocol/record/legacy.h"

namespace ccr::protocol {
namespace {

constexpr int kMaxSteps = 64;  // each leads to a later record, so only endless swaps by others take so many

// A new notary decides nothing yet, but must know the record for the day that etcd loses it.
std::vector<Notary> all_notaries(const Record& record) {
  std::vector<Notary> all = record.notaries;
  for (const Notary& sealer : record.sealers) {
    if (std::ranges::count(all, sealer.disk, &Notary::disk) == 0) all.push_back(sealer);
  }
  return all;
}

}  // namespace

Sealing::Step Sealing::on_etcd(Result<Lookup> lookup) {
  if (!lookup || lookup->state != Lookup::State::kFound) return Done{std::move(lookup), news_};
  const bool is_outranked = sealed_.has_notaries() && rank_of(lookup->record) < rank_of(sealed_) &&
                            is_later(sealed_, lookup->record) && !are_forks(lookup->record, sealed_);
  if (!lookup->record.has_notaries() && !is_outranked) return Done{std::move(lookup)};
  stored_ = std::move(*lookup);
  return advance();
}

Sealing::Step Sealing::advance() {
  if (++steps_ > kMaxSteps) return Done{fail("the record keeps changing"), news_};
  if (!sealed_.has_notaries() || rank_of(stored_.record) > rank_of(sealed_))
    return collect(stored_.record, Question::kIsSealed);
  if (stored_.record != sealed_) {
    news_ = Collect{all_notaries(sealed_), {sealed_, true}};  // some may hold the record that it has beaten
    return PutBack{sealed_, stored_.revision};
  }
  if (self_ == 0 || !sealed_.names(self_)) return collect(sealed_, Question::kIsLatest);
  return finish(Lookup::State::kFound);
}

Sealing::Step Sealing::collect(Record candidate, Question question) {
  if (++steps_ > kMaxSteps) return Done{fail("the record keeps changing"), news_};
  if (rank_of(candidate) != rank_of(candidate_)) rivals_.clear();
  candidate_ = std::move(candidate);
  tried_.push_back(candidate_);
  question_ = question;
  const bool asks_own = question == Question::kIsLatest || candidate_.sealers.empty();
  tally_ = Tally(asks_own ? candidate_.notaries : candidate_.sealers);
  highest_note_ = {};
  Collect step{asks_own ? candidate_.notaries : all_notaries(candidate_),
               {candidate_, question != Question::kIsSealed}};
  unanswered_ = step.notaries.size();
  return step;
}

// A successor must reach every note that a quorum had when it signed the takeover (W5).
bool Sealing::needs_notes(const Record& record) const {
  return self_ != 0 && record.primary.id == self_ && record.term != known_term_;
}

std::optional<Sealing::Step> Sealing::on_answer(const Result<Signature>& answer) {
  CCR_CHECK(unanswered_ > 0);
  --unanswered_;
  std::optional<Step> step;
  if (answer && answer->verdict == Signature::Verdict::kDeleted) step = finish(Lookup::State::kDeleted);
  if (answer && answer->verdict == Signature::Verdict::kSigned) step = on_signature(*answer);
  if (answer && answer->verdict == Signature::Verdict::kRefused && answer->held)
    step = on_refusal(*answer->held, answer->is_sealed);
  if (step || unanswered_ > 0) return step;
  return on_no_quorum();
}

std::optional<Sealing::Step> Sealing::on_signature(const Signature& signature) {
  tally_.add(signature.disk, signature.boot);
  highest_note_ = std::max(highest_note_, signature.note);
  if (question_ == Question::kIsSealed && signature.is_sealed) return on_word_of_seal(candidate_);
  if (!tally_.is_quorum()) return std::nullopt;
  if (question_ == Question::kIsLatest) {
    stored_.is_latest = true;
    return finish(Lookup::State::kFound);
  }
  if (question_ == Question::kIsSealed) news_ = Collect{all_notaries(candidate_), {candidate_, true}};
  return on_sealed(candidate_);
}

// A notary's record has a sealed parent. So if it is later, the candidate is beaten or out of date.
std::optional<Sealing::Step> Sealing::on_refusal(const Record& held, bool is_sealed) {
  if (!held.has_notaries() || held.spec.id != candidate_.spec.id) return std::nullopt;
  const bool is_later = rank_of(held) > rank_of(candidate_);
  const bool is_rival = rank_of(held) == rank_of(candidate_) && question_ == Question::kIsSealed;
  if ((is_later || is_rival) && is_sealed) return on_word_of_seal(held);
  if (is_later) return collect(held, Question::kIsSealed);
  if (is_rival && std::ranges::count(tried_, held) == 0 && std::ranges::count(rivals_, held) == 0)
    rivals_.push_back(held);
  return std::nullopt;
}

// Told of the seal, those that hold a beaten rival sign too.
Sealing::Step Sealing::on_word_of_seal(const Record& record) {
  return needs_notes(record) ? collect(record, Question::kNotes) : on_sealed(record);
}

Sealing::Step Sealing::on_sealed(const Record& record) {
  noted_ = needs_notes(record) ? highest_note_ : Mark();
  sealed_ = record;
  return advance();
}

Sealing::Step Sealing::on_no_quorum() {
  if (question_ == Question::kIsSealed && !rivals_.empty()) {
    Record rival = std::move(rivals_.front());
    rivals_.pop_front();
    return collect(std::move(rival), Question::kIsSealed);
  }
  stored_.awaited = tally_.missing();
  if (question_ == Question::kIsLatest) return finish(Lookup::State::kFound);
  stored_.record = candidate_;
  return finish(Lookup::State::kUnsealed);
}

Sealing::Step Sealing::finish(Lookup::State state) {
  stored_.state = state;
  stored_.noted = noted_;
  stored_.floor = std::max(stored_.floor, progress_in(stored_.record.floor));
  return Done{stored_, news_};
}

}  // namespace ccr::protocol
