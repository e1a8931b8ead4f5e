// Checks in the store that a restore would find all that it needs. One thread at a time calls it, and the
// calls block.
#pragma once

#include "archive/archive.h"

namespace ccr::archive {

// Each check lists the objects anew. It reads one when it first meets it, when its stamp has changed, and
// once a day.
class Audit {
 public:
  explicit Audit(Archive archive) : archive_(std::move(archive)) {}

  struct Finding {
    std::optional<Base> base{};     // from which a restore would start
    std::optional<Error> damage{};  // on which it would fail
    bool is_finished = true;  // otherwise some objects have only been listed, and the next check reads on
  };
  // These fail if the store cannot tell. The first may leave some of the reading for later.
  Result<Finding> check_last_moment(const LogHeader& last);
  Result<Finding> check_first_moment(const Base& base);

  Duration rest() const;  // until the next check is due

 private:
  // What a sound object held.
  struct Contents {
    std::string stamp;
    Time read_at;
    Digest digest = 0;  // the rest only of one of the log
    Digest previous = 0;
    std::vector<Digest> pieces{};
    uint64_t nonce = 0;
  };
  class Pass;

  Result<Finding> look_at_last_moment(const LogHeader& last);

  const Archive archive_;
  std::map<std::string, Contents> known_;  // by name
  Duration listing_time_{};
};

}  // namespace ccr::archive
