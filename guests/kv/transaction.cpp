#include "guests/kv/transaction.h"

#include <algorithm>
#include <utility>

#include "guests/kv/commands.h"

namespace ccr::kv {
namespace {

constexpr size_t kNodeSizes = 8;
constexpr size_t kNodeBytesPerWord = 128;
constexpr size_t kEmptyListBytes = 1280;  // a deque's map, and a chunk of 512 bytes at each end
// A word is kept twice at most, and rounded up. A string that keeps doubling leaves smaller copies behind.
constexpr size_t kCopies = 3;
constexpr size_t kCopiesIfAppended = 9;

// What a value can take to grow, however little is added.
size_t room_to_double(const Database& database, std::string_view key) {
  const auto found = database.values.find(key);
  if (found == database.values.end()) return 0;
  if (const auto* text = std::get_if<std::string>(&found->second)) return kCopies * text->size();
  const auto* list = std::get_if<List>(&found->second);
  return list != nullptr ? sizeof(void*) * list->size() : 0;
}

}  // namespace

bool Transaction::add(Command command) {
  if (is_doomed_) return true;
  for (const ClientText& word : command) bytes_ += sizeof(ClientText) + word.size();
  if (bytes_ > kMaxBytes) {
    doom();
    return false;
  }
  check_room_to_keep();
  commands_.push_back(std::move(command));
  return true;
}

void Transaction::doom() {
  is_doomed_ = true;
  commands_.clear();
}

Reserve Transaction::reserve_room(const Databases& databases) const {
  size_t bytes = 0, sizes = kNodeSizes, text_bytes = 0, copies = 0;
  std::set<std::string_view> growing;
  std::set<std::string_view> lists;  // any other command may remove them, or select another database
  for (const Command& command : commands_) {
    bytes += kNodeBytesPerWord * command.size();
    for (const ClientText& word : command) {
      text_bytes += word.size();
      if (word.size() > std::string().capacity()) ++sizes;
    }
    const Growth growth = growth_of(command);
    if (growth != Growth::kList) lists.clear();
    if (growth == Growth::kNone) continue;
    copies = std::max(copies, growth == Growth::kString ? kCopiesIfAppended : kCopies);
    if (growth == Growth::kWords) continue;
    sizes += command.size() - 2;  // each item may make it double
    if (growth == Growth::kList && lists.insert(command[1]).second) bytes += kEmptyListBytes;
    if (!growing.insert(command[1]).second) continue;
    for (const Database& database : databases) bytes += room_to_double(database, command[1]);
  }
  if (copies == 0) return {0, 0};
  return {bytes + copies * text_bytes, sizes};
}

}  // namespace ccr::kv
