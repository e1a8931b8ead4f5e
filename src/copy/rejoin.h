// What a primary does so that its next standby can start from an old image: it notes which pages change
// while it has none, and knows which host is likely to have one. See journal/old-images.md. It belongs to
// the copy's thread.
#pragma once

#include "control/ranking.h"
#include "copy/services.h"
#include "copy/trail.h"
#include "protocol/replication/primary.h"

namespace ccr::copy {

// The "purpose" of a hello by which a host says that it will be back at once, with its images. It names the
// copy in "to", and itself in "member".
inline constexpr std::string_view kReturningPurpose = "returning";

class Rejoin {
 public:
  struct Candidate {
    protocol::Member member;
    Duration patience;          // or 0, for as long as its image is worth
    bool is_announced = false;  // so its host may be away for a moment
  };

  void on_following(const protocol::Member& primary, const protocol::Member& self);  // after each step
  void on_heartbeat(const protocol::Heartbeat& heartbeat);
  void on_leading(const protocol::Spec& spec, protocol::Primary& primary, Time now);  // after each step
  void expect(const protocol::Member& member, Time now);
  // For an heir. `lineage` leads back to the old standby's image.
  void go_on_from(const protocol::Spec& spec, image::Lineage lineage, const protocol::Position& position);

  // Some copy may be damaged, so pages go by their hashes until another standby has joined.
  void distrust() { is_trusted_ = false; }
  bool is_trusted() const { return is_trusted_; }
  image::Lineage lineage(const protocol::Log& log);
  std::optional<Candidate> take_candidate(uint64_t resident_bytes, Time now);
  const std::string& deposed_on() const { return deposed_on_; }  // after that call; as in control::Need

 private:
  void consider_former_primary(Time now);

  std::optional<protocol::Member> former_primary_;
  bool has_yielded_ = false;
  bool was_stuck_ = false;  // by its last word
  std::string deposed_on_;
  std::optional<Candidate> candidate_;
  Time candidate_until_{};
  std::optional<Trail> trail_;
  bool is_trusted_ = true;
};

// Blocks until that host offers an old image, and then has `need` prefer it. It may also never offer one.
void await_old_image(Services& services, const Rejoin::Candidate& candidate, control::Need& need);

}  // namespace ccr::copy
