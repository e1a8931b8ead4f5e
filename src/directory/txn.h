// The parts of etcd's v3 JSON transactions. Pure functions.
#pragma once

#include <string>
#include <vector>

#include "base/json.h"

namespace ccr::directory {

struct KeyValue {
  std::string key;
  std::string value;
  int64_t revision = 0;  // mod_revision
  int64_t lease = 0;
};

struct KeyChange {
  KeyValue entry;
  bool is_erased = false;
};

struct Range {
  std::vector<KeyValue> entries;
  int64_t count = 0;  // before any filter or limit

  const KeyValue* first() const { return entries.empty() ? nullptr : entries.data(); }
  int64_t revision() const { return entries.empty() ? 0 : entries[0].revision; }
};

struct Txn {
  std::vector<Json> when;  // all must hold
  std::vector<Json> then;
  std::vector<Json> otherwise;

  bool operator==(const Txn&) const = default;
};

struct TxnResult {
  bool succeeded = false;
  int64_t revision = 0;       // of the whole store
  std::vector<Range> ranges;  // one for each read in the branch that ran
};

namespace txn {

Json revision_is(std::string_view key, int64_t revision);     // 0: the key is absent
Json revision_below(std::string_view key, int64_t revision);  // or the key is absent
// These compare bytes, and are false if the key is absent.
Json value_is(std::string_view key, std::string_view value);
Json value_above(std::string_view key, std::string_view value);
Json value_below(std::string_view key, std::string_view value);

Json get(std::string_view key);
Json get_prefix(std::string_view prefix, int64_t after_revision = 0);
Json get_between(std::string_view first, std::string_view end);
Json get_after_prefix(std::string_view prefix,
                      std::string_view within);  // the keys that follow all of its own
Json first_only(Json get);
Json keys_only(Json get);
Json count_between(std::string_view first, std::string_view end);  // fills in only Range::count
Json count_prefix(std::string_view prefix);                        // likewise
Json put(std::string_view key, std::string_view value, int64_t lease = 0);
Json erase(std::string_view key);
Json erase_prefix(std::string_view prefix);
Json erase_between(std::string_view first, std::string_view end);
Json nested(const Txn& inner);

bool is_read(const Json& step);
std::string key_put_by(const Json& step);      // empty if it is no put
size_t written_bytes(const Txn& transaction);  // at most, if its conditions hold

Json watch_request(std::string_view prefix, int64_t after_revision);
Result<std::vector<KeyChange>> decode_changes(const std::string& line);  // fails if it ends the watch
Json encode(const Txn& transaction);
Result<TxnResult> decode(const Json& reply);
int64_t integer(const Json& object, const char* field);  // etcd quotes 64-bit numbers, and omits zeros

}  // namespace txn
}  // namespace ccr::directory
