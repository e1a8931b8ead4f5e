#include "directory/txn.h"

#include "base/base64.h"

namespace ccr::directory::txn {
namespace {

Result<std::string> from_base64(std::string_view text) {
  Bytes bytes(text.size());
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  const int size = EVP_DecodeBlock(bytes.data(), as_bytes(text).data(), static_cast<int>(text.size()));
  if (size < padding) return fail("etcd sent invalid base64");
  return std::string(as_text(bytes).substr(0, size - padding));
}

Json range_between(std::string_view first, std::string_view end) {
  return {{"key", to_base64(first)}, {"range_end", to_base64(end)}};
}

std::string end_of(std::string_view prefix) {
  std::string end(prefix);
  ++end.back();
  return end;
}

Json prefix_range(std::string_view prefix) { return range_between(prefix, end_of(prefix)); }

Json counting(Json get) {
  get["request_range"]["count_only"] = true;
  return get;
}

Json compare_value(std::string_view key, const char* result, std::string_view value) {
  return {{"key", to_base64(key)}, {"target", "VALUE"}, {"result", result}, {"value", to_base64(value)}};
}

Json compare_revision(std::string_view key, const char* result, int64_t revision) {
  return {{"key", to_base64(key)},
          {"target", "MOD"},
          {"result", result},
          {"mod_revision", std::to_string(revision)}};
}

const Json& array_or_empty(const Json& object, const char* field) {
  static const Json kEmpty = Json::array();
  return object.contains(field) ? object.at(field) : kEmpty;
}

Result<KeyValue> decode_entry(const Json& entry) {
  std::string key = CCR_TRY(from_base64(entry.value("key", "")));
  std::string value = CCR_TRY(from_base64(entry.value("value", "")));
  return KeyValue{std::move(key), std::move(value), integer(entry, "mod_revision"), integer(entry, "lease")};
}

Result<Range> decode_range(const Json& reply) {
  Range range{.count = integer(reply, "count")};
  for (const Json& entry : array_or_empty(reply, "kvs"))
    range.entries.push_back(CCR_TRY(decode_entry(entry)));
  return range;
}

}  // namespace

Json revision_is(std::string_view key, int64_t revision) { return compare_revision(key, "EQUAL", revision); }
Json revision_below(std::string_view key, int64_t revision) {
  return compare_revision(key, "LESS", revision);
}

Json value_is(std::string_view key, std::string_view value) { return compare_value(key, "EQUAL", value); }
Json value_above(std::string_view key, std::string_view value) {
  return compare_value(key, "GREATER", value);
}
Json value_below(std::string_view key, std::string_view value) { return compare_value(key, "LESS", value); }

Json get(std::string_view key) { return {{"request_range", {{"key", to_base64(key)}}}}; }

Json get_prefix(std::string_view prefix, int64_t after_revision) {
  Json range = prefix_range(prefix);
  if (after_revision > 0) range["min_mod_revision"] = std::to_string(after_revision + 1);
  return {{"request_range", range}};
}

Json get_between(std::string_view first, std::string_view end) {
  return {{"request_range", range_between(first, end)}};
}

Json get_after_prefix(std::string_view prefix, std::string_view within) {
  return get_between(end_of(prefix), end_of(within));
}

Json first_only(Json get) {
  get["request_range"]["limit"] = "1";
  return get;
}

Json keys_only(Json get) {
  get["request_range"]["keys_only"] = true;
  return get;
}

Json count_between(std::string_view first, std::string_view end) { return counting(get_between(first, end)); }

Json count_prefix(std::string_view prefix) { return counting(get_prefix(prefix)); }

Json put(std::string_view key, std::string_view value, int64_t lease) {
  return {{"request_put",
           {{"key", to_base64(key)}, {"value", to_base64(value)}, {"lease", std::to_string(lease)}}}};
}

Json erase(std::string_view key) { return {{"request_delete_range", {{"key", to_base64(key)}}}}; }
Json erase_prefix(std::string_view prefix) { return {{"request_delete_range", prefix_range(prefix)}}; }
Json erase_between(std::string_view first, std::string_view end) {
  return {{"request_delete_range", range_between(first, end)}};
}
Json nested(const Txn& inner) { return {{"request_txn", encode(inner)}}; }

bool is_read(const Json& step) { return step.contains("request_range"); }

std::string key_put_by(const Json& step) {
  return step.contains("request_put") ? from_base64(step["request_put"].value("key", "")).value_or("") : "";
}

size_t written_bytes(const Txn& transaction) {
  size_t bytes = 0;
  for (const Json& step : transaction.then) bytes += is_read(step) ? 0 : step.dump().size();
  return bytes;
}

Json watch_request(std::string_view prefix, int64_t after_revision) {
  Json range = prefix_range(prefix);
  range["start_revision"] = std::to_string(after_revision + 1);
  return {{"create_request", range}};
}

Result<std::vector<KeyChange>> decode_changes(const std::string& line) {
  return reading_json("etcd's watch", [&]() -> Result<std::vector<KeyChange>> {
    const Json message = Json::parse(line);
    if (!message.contains("result") || message["result"].value("canceled", false))
      return fail("etcd has ended the watch: {:.200}", line);
    std::vector<KeyChange> changes;
    for (const Json& event : array_or_empty(message["result"], "events")) {
      KeyValue entry = CCR_TRY(decode_entry(event.at("kv")));
      changes.push_back({std::move(entry), event.value("type", "PUT") == "DELETE"});
    }
    return changes;
  });
}

Json encode(const Txn& transaction) {
  return {{"compare", transaction.when}, {"success", transaction.then}, {"failure", transaction.otherwise}};
}

Result<TxnResult> decode(const Json& reply) {
  return reading_json("etcd's reply", [&]() -> Result<TxnResult> {
    TxnResult result{reply.value("succeeded", false), integer(reply.at("header"), "revision")};
    for (const Json& response : array_or_empty(reply, "responses")) {
      if (!response.contains("response_range")) continue;
      result.ranges.push_back(CCR_TRY(decode_range(response.at("response_range"))));
    }
    return result;
  });
}

int64_t integer(const Json& object, const char* field) {
  const auto found = object.find(field);
  if (found == object.end() || !found->is_string()) return 0;
  return static_cast<int64_t>(
      std::strtoull(found->get_ref<const std::string&>().c_str(), nullptr, 10));  // ids use all 64 bits
}

}  // namespace ccr::directory::txn
