#include "tests/witness/driver.h"

#include <future>

#include "witness/renewal.h"

namespace ccr::witness {

using protocol::Index;
using protocol::Position;

Driver::Driver(uint64_t seed, History::Kind kind) : history_(seed, kind) { remember(0); }

Result<> Driver::fill(Store& store) {
  CCR_TRY(store.seed(history_.at(History::kFirst).checkpoint()));
  for (BlockNumber turn = 0; turn < History::kBlocks; ++turn) {
    if (history_.below(2) == 0) append(store, true);
    release(store);
    store.flush();
    CCR_TRY(store.put(history_.block(turn * 7 % History::kBlocks, history_.last())));
  }
  exact_from_ = history_.last();
  std::future<Result<>> finished =
      std::async(std::launch::async, [&] { return store.finish().map([&] { filled_ = true; }); });
  finished.wait_for(20ms);  // the log's later writes wait for a poll, so the fill can get ahead of them
  Result<> written = wait(store);
  CCR_TRY(finished.get());
  return written;
}

Result<> Driver::step(Store& store) {
  renew(store);
  const uint64_t choice = history_.below(40);
  if (choice < 20) append(store, history_.below(4) != 0);
  if (choice == 20) take_over(store);
  if (choice > 20 && choice < 26) release(store);
  if (choice >= 26 && choice < 32) store.flush();
  return choice >= 32 ? wait(store) : Result<>();
}

Result<> Driver::settle(Store& store) {
  renewal_.reset();
  append(store, true);
  return wait(store);
}

void Driver::append(Store& store, bool ends_epoch) {
  const size_t change_count = history_.below(history_.below(16) == 0 ? 60 : 6);
  const protocol::Entry& entry = history_.extend(term_, ends_epoch, change_count);
  remember(store.append(entry));
}

// A takeover may still come between the last block and its release.
void Driver::renew(Store& store) {
  const Moment& now = history_.at(history_.last());
  if (now.entry.position.ends_epoch == 0 || now.entry.position.term != term_) return;
  Result<> sent;
  if (!renewal_) {
    renewal_ = store.take_renewal();
    renewed_blocks_ = 0;
    if (renewal_) sent = renewal_->seed(now.checkpoint());
  } else if (renewed_blocks_ < History::kBlocks) {
    sent = renewal_->put(history_.block(renewed_blocks_++, history_.last()));
  } else {
    sent = std::exchange(renewal_, nullptr)->finish();
  }
  if (!sent) renewal_.reset();
}

void Driver::take_over(Store& store) {
  renewal_.reset();
  remember(store.accept_term(++term_));
  const Index floor = std::max(released_, exact_from_);
  if (floor > history_.last()) return;
  history_.truncate(floor + history_.below(history_.last() - floor + 1));
  remember(store.truncate(history_.last()));
}

void Driver::release(Store& store) {
  const Index index = released_ + history_.below(history_.last() - released_ + 1);
  if (history_.at(index).entry.position.ends_epoch == 0) return;
  store.release(released_ = index);
  states_.back().released = index;
}

void Driver::remember(Ticket ticket) {
  const Moment& moment = history_.at(history_.last());
  moments_[moment.entry.position.checksum] = moment;
  states_.push_back({term_, moment.entry.position, released_});
  issued_ = states_.size() - 1;
  ticket_ = ticket;
}

Result<> Driver::wait(Store& store) {
  CCR_TRY(wait_for(store, ticket_));
  acknowledged_ = states_.size() - 1;
  return {};
}

Result<size_t> Driver::judge(Store::Opened& opened, const Bounds& bounds) const {
  const Recovered& recovered = opened.recovered;
  std::vector<Position> log = recovered.entries;
  log.insert(log.begin(), recovered.base);
  size_t state = bounds.issued;
  while (states_[state].term != recovered.term || states_[state].last != log.back()) {
    if (state-- == bounds.acknowledged) return fail("lost: the log ends at entry {}", log.back().index);
  }
  if (recovered.base.index > states_[state].released)
    return fail("entry {} was not released", recovered.base.index);
  for (size_t next = 1; next < log.size(); ++next) {
    if (!moments_.at(log[next].checksum).entry.follows(log[next - 1])) return fail("a wrong entry is listed");
  }
  const auto end = std::find_if(log.rbegin(), log.rend(),
                                [](const Position& position) { return position.ends_epoch != 0; });
  if (end->index >= exact_from_) CCR_TRY(check_snapshot(*opened.store, moments_.at(end->checksum)));
  return state;
}

void Driver::resume(size_t state, const Recovered& recovered) {
  std::deque<Moment> moments{moments_.at(states_[state].last.checksum)};
  while (moments.front().entry.position.index > History::kFirst) {
    moments.push_front(moments_.at(moments.front().entry.previous_checksum));
  }
  history_.replace(std::move(moments));
  term_ = recovered.term;
  released_ = recovered.base.index;
  remember(0);
  acknowledged_ = issued_.load();
}

}  // namespace ccr::witness
