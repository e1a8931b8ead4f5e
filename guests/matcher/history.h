// The messages that a ResendRequest can bring back: one ring of a fixed size for all sessions, in which new
// events overwrite the oldest. Each event points to its session's previous one.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

namespace ccr::matcher {

class History {
 public:
  using Position = uint64_t;  // grows for ever; 0 is never held

  struct Header {
    Position previous;
    Position milestone;  // an earlier event of the session, to skip those between
    uint64_t sequence;
    int64_t time_ms;
    char type;
    bool repeated = false;  // a Reject has brought it again, under a new number
    char padding[2] = {};
    uint32_t body_bytes = 0;  // set by append
  };
  struct Event {
    Header header;
    std::string_view body;  // lasts until the next append
  };

  static constexpr uint64_t kNumbersPerMilestone = 256;
  static constexpr size_t kMinBytes = 64 << 10;

  explicit History(size_t bytes);

  Position append(Header header, std::string_view body);

  void mark_repeated(Position position);  // of an event that is held

  // Nothing if the event has been overwritten.
  std::optional<Event> find(Position position) const;

  // Goes back from `newest` to the first event whose number is `sequence` or below, and gives its position.
  // That is 0 if there never was one. It adds its steps to `steps`.
  Position find_by_number(Position newest, uint64_t sequence, int64_t& steps) const;

  size_t capacity() const { return capacity_; }
  bool has_wrapped() const { return end_ > 3 * capacity_; }

 private:
  friend struct SavedState;

  const size_t capacity_;
  const std::unique_ptr<char[]> ring_;
  Position end_;
};

}  // namespace ccr::matcher
