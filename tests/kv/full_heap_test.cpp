// Each command that writes is run with the heap running out at each of its allocations in turn.
#include <gtest/gtest.h>

#include <sstream>

#include "guests/kv/commands.h"

namespace {
size_t allocations_left = SIZE_MAX;
}

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chooses these names, of operator new
extern "C" void* __real__Znwm(size_t size);
extern "C" void* __wrap__Znwm(size_t size) {
  if (allocations_left == 0) throw std::bad_alloc();
  --allocations_left;
  return __real__Znwm(size);
}
// NOLINTEND(bugprone-reserved-identifier)

namespace ccr::kv {

bool operator==(const SortedSet& left, const SortedSet& right) {
  return left.scores == right.scores && left.by_score == right.by_score;
}

namespace {

// A word that starts with '_' is made too long for a string to hold in place.
Command command_of(const std::string& line) {
  Command command;
  std::istringstream words(line);
  for (std::string word; words >> word;)
    command.push_back(word[0] == '_' ? word + std::string(40, '.') : word);
  return command;
}

Database filled() {
  Database database;
  Replies replies;
  for (const char* line : {"SET _k _v", "RPUSH _l _a _b", "SADD _s _a", "HSET _h _f _1", "ZADD _z 1 _a 2 _b"})
    execute(database, command_of(line), replies);
  return database;
}

bool fits(Database& database, const Command& command, size_t allocations) {
  Replies replies;
  allocations_left = allocations;
  try {
    execute(database, command, replies);
  } catch (const std::bad_alloc&) {
    allocations_left = SIZE_MAX;
    return false;
  }
  allocations_left = SIZE_MAX;
  return true;
}

TEST(FullHeap, ACommandThatFindsNoRoomChangesNothing) {
  const Database before = filled();
  for (const char* line : {"SET _l _w", "MSET _k _w _l _x _new _y", "APPEND _k _w", "APPEND _new _w",
                           "INCRBY _n 1000000000000000000", "LPUSH _l _c _d", "RPUSH _new _a _b",
                           "SADD _s _a _b _c", "SADD _new _a", "HSET _h _f _2 _g _3", "HSET _new _f _1",
                           "ZADD _z 3 _a 4 _c", "ZADD _new 1 _a", "ZPOPMIN _z", "LPOP _l", "SPOP _s"}) {
    for (size_t allocations = 0;; ++allocations) {
      Database database = filled();
      const bool done = fits(database, command_of(line), allocations);
      ASSERT_EQ(database.values == before.values, !done)
          << line << ", with " << allocations << " allocations";
      ASSERT_FALSE(done && allocations == 0) << line << " was never short of memory";
      if (done) break;
    }
  }
}

}  // namespace
}  // namespace ccr::kv
