#include "directory/txn_batch.h"

#include <algorithm>

#include "directory/keys.h"

namespace ccr::directory::txn {
namespace {

bool is_mark(const Json& step) { return key_put_by(step) == keys::kChanged; }

}  // namespace

bool only_reads(const Txn& transaction) {
  return transaction.when.empty() && std::ranges::all_of(transaction.then, is_read);
}

bool only_adds_events(const Txn& transaction) {
  return transaction.when.empty() && std::ranges::all_of(transaction.then, [](const Json& step) {
           const std::string key = key_put_by(step);
           return key.starts_with(keys::kEvents) || key.starts_with(keys::kEventIndex);
         });
}

Txn concatenate(const std::vector<Txn>& transactions) {
  Txn all;
  for (const Txn& one : transactions) std::ranges::copy(one.then, std::back_inserter(all.then));
  return all;
}

Result<std::vector<TxnResult>> split_concatenated(const std::vector<Txn>& transactions, const Json& reply) {
  TxnResult all = CCR_TRY(decode(reply));
  std::vector<TxnResult> results;
  auto next = std::move_iterator(all.ranges.begin());
  for (const Txn& one : transactions) {
    const auto reads = std::min(std::ranges::count_if(one.then, is_read), all.ranges.end() - next.base());
    results.push_back({all.succeeded, all.revision, {next, next + reads}});
    next += reads;
  }
  return results;
}

std::optional<std::string> swapped_key(const Txn& transaction) {
  std::vector<std::string> written;
  for (const Json& step : transaction.then) {
    if (!is_read(step)) written.push_back(key_put_by(step));
  }
  std::erase_if(written, [](const std::string& key) { return key.starts_with(keys::kRackRecords); });
  const bool is_swap = std::erase(written, keys::kChanged) == 1 && written.size() == 1 &&
                       !written[0].empty() && std::ranges::all_of(transaction.otherwise, is_read);
  return is_swap ? std::optional(written[0]) : std::nullopt;
}

Txn nest_swaps(const std::vector<Txn>& swaps) {
  Txn all{.then = {*std::ranges::find_if(swaps.at(0).then, is_mark)}};
  for (Txn swap : swaps) {
    std::erase_if(swap.then, is_mark);
    all.then.push_back(nested(swap));
  }
  return all;
}

Result<std::vector<TxnResult>> split_nested(const std::vector<Txn>& swaps, const Json& reply) {
  return reading_json("etcd's reply", [&]() -> Result<std::vector<TxnResult>> {
    std::vector<TxnResult> results;
    for (size_t step = 1; step <= swaps.size(); ++step) {
      Json inner = reply.at("responses").at(step).at("response_txn");
      inner["header"] = reply.at("header");
      results.push_back(CCR_TRY(decode(inner)));
    }
    return results;
  });
}

}  // namespace ccr::directory::txn
