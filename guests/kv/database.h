// The keys and their values, in ordinary containers. Nothing here knows that it is replicated.
#pragma once

#include <deque>
#include <set>
#include <stdexcept>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <variant>

namespace ccr::kv {

// A command is refused, and has changed nothing. The text is the reply.
struct CommandError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

using List = std::deque<std::string>;
using Set = std::unordered_set<std::string>;
using Hash = std::unordered_map<std::string, std::string>;

struct SortedSet {
  std::unordered_map<std::string, double> scores;
  std::set<std::pair<double, std::string>> by_score;

  size_t size() const { return scores.size(); }
};

struct Database {
  // Null if there is no such key. Throws CommandError if it holds another type.
  template <typename Type>
  Type* find(const std::string& key) {
    const auto found = values.find(key);
    if (found == values.end()) return nullptr;
    if (auto* value = std::get_if<Type>(&found->second)) return value;
    throw CommandError("WRONGTYPE Operation against a key holding the wrong kind of value");
  }

  // Calls `add` on the key's value, which starts empty if there is none, and returns the size after that.
  // If `add` throws, it must have changed nothing.
  template <typename Type, typename Add>
  size_t grow(const std::string& key, Add add) {
    if (Type* value = find<Type>(key)) {
      add(*value);
      return value->size();
    }
    Type value;
    add(value);
    return std::get<Type>(values.emplace(key, std::move(value)).first->second).size();
  }

  // A missing key reads as an empty value.
  template <typename Type>
  const Type& read(const std::string& key) {
    static const Type empty;
    const Type* value = find<Type>(key);
    return value != nullptr ? *value : empty;
  }

  // Calls `remove` on a collection if it exists, and drops the key if that leaves nothing.
  template <typename Type, typename Remove>
  void shrink(const std::string& key, Remove remove) {
    Type* collection = find<Type>(key);
    if (collection == nullptr) return;
    if (collection->size() > 0) remove(*collection);
    if (collection->size() == 0) values.erase(key);
  }

  std::unordered_map<std::string, std::variant<std::string, List, Set, Hash, SortedSet>> values;
};

}  // namespace ccr::kv
