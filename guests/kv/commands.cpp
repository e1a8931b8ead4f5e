#include "guests/kv/commands.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <span>

namespace ccr::kv {
namespace {

using Arguments = std::span<const std::string>;

std::string lower_case(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return text;
}

int64_t integer(std::string_view text) {
  if (const std::optional<int64_t> value = parse_integer(text)) return *value;
  throw CommandError("ERR value is not an integer or out of range");
}

double score(std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && end == text.data() + text.size() && !std::isnan(value)) return value;
  throw CommandError("ERR value is not a valid float");
}

// Moves the entries whose keys are new into the table: all or, if the heap is full, none.
template <typename Table>
void take_new(Table& table, Table& entries) {
  const size_t size = table.size() + entries.size();
  if (size >= table.bucket_count()) table.reserve(2 * size);
  table.merge(entries);
}

// Sets keys to values, all or none.
template <typename Table>
void assign_pairs(Table& table, Arguments pairs) {
  if (pairs.size() == 2) return void(table.insert_or_assign(pairs[0], pairs[1]));
  Table entries;
  for (size_t pair = 0; pair < pairs.size(); pair += 2)
    entries.insert_or_assign(pairs[pair], pairs[pair + 1]);
  take_new(table, entries);
  for (auto& [key, value] : entries) table.at(key) = std::move(value);
}

void set_scores(SortedSet& set, std::unordered_map<std::string, double> scores) {
  decltype(set.by_score) added;
  std::vector<decltype(added)::iterator> outdated;
  for (const auto& [member, value] : scores) {
    added.emplace(value, member);
    const auto held = set.scores.find(member);
    if (held != set.scores.end()) outdated.push_back(set.by_score.find({held->second, member}));
  }
  take_new(set.scores, scores);
  for (const auto& [member, value] : scores) set.scores.at(member) = value;
  for (const auto place : outdated) set.by_score.erase(place);
  set.by_score.merge(added);
}

// One run of one command. Each method is named after the command that it serves. A command takes all the
// memory that it needs before it changes anything, and a reply as short as a count needs none.
struct Call {
  Database& database;
  Arguments arguments;
  Replies& replies;

  const std::string& key() const { return arguments[0]; }
  Arguments after_key() const { return arguments.subspan(1); }
  void reply_count(size_t count) { replies.integer(static_cast<int64_t>(count)); }
  void bulk_or_null(const std::string* value) { value != nullptr ? replies.bulk(*value) : replies.null(); }

  void ok() { replies.status("OK"); }
  void ping() { arguments.empty() ? replies.status("PONG") : echo(); }
  void echo() { replies.bulk(arguments[0]); }
  void command() { replies.array(0); }
  void info() { replies.bulk("# Keyspace\r\ndb0:keys=" + std::to_string(database.values.size()) + "\r\n"); }
  void select() {
    if (integer(arguments[0]) != 0) throw CommandError("ERR DB index is out of range");
    ok();
  }

  // redis-benchmark asks for these two when it starts.
  void config() {
    if (lower_case(arguments[0]) != "get") throw CommandError("ERR only CONFIG GET is supported");
    const std::string name = lower_case(arguments[1]);
    if (name != "save" && name != "appendonly") return replies.array(0);
    replies.array(2);
    replies.bulk(name);
    replies.bulk(name == "save" ? "" : "no");
  }

  void dbsize() { replies.integer(std::ssize(database.values)); }
  void flushall() {
    database = {};
    ok();
  }
  void del() {
    replies.integer(
        std::ranges::count_if(arguments, [&](const auto& name) { return database.values.erase(name) > 0; }));
  }
  void exists() {
    replies.integer(
        std::ranges::count_if(arguments, [&](const auto& name) { return database.values.contains(name); }));
  }
  void type() {
    constexpr std::array kNames{"string", "list", "set", "hash", "zset"};
    const auto found = database.values.find(key());
    replies.status(found != database.values.end() ? kNames[found->second.index()] : "none");
  }

  void get() { bulk_or_null(database.find<std::string>(key())); }
  void mget() {
    replies.array(arguments.size());
    for (const std::string& name : arguments) {
      const auto found = database.values.find(name);
      bulk_or_null(found != database.values.end() ? std::get_if<std::string>(&found->second) : nullptr);
    }
  }
  void mset() {
    assign_pairs(database.values, arguments);
    ok();
  }
  void append() {
    reply_count(database.grow<std::string>(key(), [&](std::string& text) { text += arguments[1]; }));
  }
  void incr() { add(1); }
  void decr() { add(-1); }
  void incrby() { add(integer(arguments[1])); }
  void add(int64_t amount) {
    const std::string* text = database.find<std::string>(key());
    int64_t sum = 0;
    if (__builtin_add_overflow(text != nullptr ? integer(*text) : 0, amount, &sum)) {
      throw CommandError("ERR increment or decrement would overflow");
    }
    replies.integer(sum);
    database.values.insert_or_assign(key(), std::to_string(sum));
  }

  template <typename Collection>
  void size() {
    replies.integer(std::ssize(database.read<Collection>(key())));
  }
  template <typename Collection>
  void contains() {
    replies.integer(database.read<Collection>(key()).contains(arguments[1]) ? 1 : 0);
  }
  // Replies with how many members are new.
  template <typename Collection, typename Add>
  void add_members(Add add_to) {
    const size_t before = database.read<Collection>(key()).size();
    reply_count(database.grow<Collection>(key(), add_to) - before);
  }
  template <typename Collection>
  void remove() {
    size_t removed = 0;
    database.shrink<Collection>(key(), [&](Collection& collection) {
      for (const std::string& member : after_key()) removed += collection.erase(member);
    });
    reply_count(removed);
  }
  template <typename Collection, bool kFront = true>
  void pop() {
    if (database.read<Collection>(key()).empty()) return replies.null();
    database.shrink<Collection>(key(), [&](Collection& collection) {
      auto place = collection.begin();
      if constexpr (!kFront) place = std::prev(collection.end());
      replies.bulk(*place);
      collection.erase(place);
    });
  }

  template <bool kFront>
  void push() {
    reply_count(database.grow<List>(key(), [&](List& list) {
      const size_t before = list.size();
      try {
        for (const std::string& item : after_key()) kFront ? list.push_front(item) : list.push_back(item);
      } catch (const std::bad_alloc&) {
        while (list.size() > before) kFront ? list.pop_front() : list.pop_back();
        throw;
      }
    }));
  }
  void lrange() {
    const List& list = database.read<List>(key());
    const auto from_start = [&](int64_t index) { return index < 0 ? index + std::ssize(list) : index; };
    const int64_t first = std::max<int64_t>(from_start(integer(arguments[1])), 0);
    const int64_t last = std::min(from_start(integer(arguments[2])), std::ssize(list) - 1);
    replies.array(first <= last ? last - first + 1 : 0);
    for (int64_t index = first; index <= last; ++index) replies.bulk(list[index]);
  }

  void sadd() {
    Set members(after_key().begin(), after_key().end());
    add_members<Set>([&](Set& set) { take_new(set, members); });
  }
  void smembers() {
    const Set& set = database.read<Set>(key());
    replies.array(set.size());
    for (const std::string& member : set) replies.bulk(member);
  }

  void hset() {
    add_members<Hash>([&](Hash& hash) { assign_pairs(hash, after_key()); });
  }
  void hget() {
    const Hash& hash = database.read<Hash>(key());
    const auto found = hash.find(arguments[1]);
    bulk_or_null(found != hash.end() ? &found->second : nullptr);
  }
  void hgetall() {
    const Hash& hash = database.read<Hash>(key());
    replies.array(2 * hash.size());
    for (const auto& [field, value] : hash) {
      replies.bulk(field);
      replies.bulk(value);
    }
  }

  void zadd() {
    std::unordered_map<std::string, double> scores;
    for (size_t pair = 1; pair < arguments.size(); pair += 2)
      scores[arguments[pair + 1]] = score(arguments[pair]);
    add_members<SortedSet>([&](SortedSet& set) { set_scores(set, std::move(scores)); });
  }
  void zpopmin() {
    if (database.read<SortedSet>(key()).by_score.empty()) return replies.array(0);
    database.shrink<SortedSet>(key(), [&](SortedSet& set) {
      const auto& [lowest, member] = *set.by_score.begin();
      std::array<char, 32> text{};
      replies.array(2);
      replies.bulk(member);
      replies.bulk({text.begin(), std::to_chars(text.begin(), text.end(), lowest).ptr});
      set.scores.erase(member);
      set.by_score.erase(set.by_score.begin());
    });
  }
};

// A command takes `least` arguments, and any number of further groups of `group`.
struct Definition {
  void (Call::*run)();
  size_t least = 0;
  size_t group = 0;

  bool takes(size_t count) const {
    return count == least || (count > least && group > 0 && (count - least) % group == 0);
  }
};

const std::unordered_map<std::string, Definition> kDefinitions{
    {"ping", {&Call::ping, 0, 1}},
    {"echo", {&Call::echo, 1}},
    {"quit", {&Call::ok}},
    {"select", {&Call::select, 1}},
    {"command", {&Call::command, 0, 1}},
    {"config", {&Call::config, 2}},
    {"info", {&Call::info, 0, 1}},
    {"dbsize", {&Call::dbsize}},
    {"flushall", {&Call::flushall}},
    {"flushdb", {&Call::flushall}},
    {"del", {&Call::del, 1, 1}},
    {"exists", {&Call::exists, 1, 1}},
    {"type", {&Call::type, 1}},
    {"get", {&Call::get, 1}},
    {"set", {&Call::mset, 2}},
    {"mget", {&Call::mget, 1, 1}},
    {"mset", {&Call::mset, 2, 2}},
    {"append", {&Call::append, 2}},
    {"strlen", {&Call::size<std::string>, 1}},
    {"incr", {&Call::incr, 1}},
    {"decr", {&Call::decr, 1}},
    {"incrby", {&Call::incrby, 2}},
    {"lpush", {&Call::push<true>, 2, 1}},
    {"rpush", {&Call::push<false>, 2, 1}},
    {"lpop", {&Call::pop<List>, 1}},
    {"rpop", {&Call::pop<List, false>, 1}},
    {"llen", {&Call::size<List>, 1}},
    {"lrange", {&Call::lrange, 3}},
    {"sadd", {&Call::sadd, 2, 1}},
    {"srem", {&Call::remove<Set>, 2, 1}},
    {"spop", {&Call::pop<Set>, 1}},
    {"scard", {&Call::size<Set>, 1}},
    {"sismember", {&Call::contains<Set>, 2}},
    {"smembers", {&Call::smembers, 1}},
    {"hset", {&Call::hset, 3, 2}},
    {"hget", {&Call::hget, 2}},
    {"hdel", {&Call::remove<Hash>, 2, 1}},
    {"hlen", {&Call::size<Hash>, 1}},
    {"hexists", {&Call::contains<Hash>, 2}},
    {"hgetall", {&Call::hgetall, 1}},
    {"zadd", {&Call::zadd, 3, 2}},
    {"zcard", {&Call::size<SortedSet>, 1}},
    {"zpopmin", {&Call::zpopmin, 1}},
};

}  // namespace

bool execute(Database& database, const Command& command, Replies& replies) {
  constexpr size_t kMaxNameBytes = 64;
  const std::string name = lower_case(command[0].substr(0, kMaxNameBytes));
  try {
    const auto found = kDefinitions.find(name);
    if (found == kDefinitions.end()) throw CommandError("ERR unknown command '" + name + "'");
    if (!found->second.takes(command.size() - 1)) {
      throw CommandError("ERR wrong number of arguments for '" + name + "' command");
    }
    (Call{database, Arguments(command).subspan(1), replies}.*found->second.run)();
  } catch (const CommandError& error) {
    replies.error(error.what());
  }
  return name != "quit";
}

}  // namespace ccr::kv
