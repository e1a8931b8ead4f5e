// The link on which an archiver asks a host about one copy. One thread at a time uses a Feed, and the calls
// block.
//
// The hello is {"purpose": "archive", "to": 0}. Each request is JSON with "ask" and "copy", and each answer
// has "value" or "error". Those to "log" and "peers" are followed by one transfer, with the entries or the
// addresses.
#pragma once

#include "archive/objects.h"
#include "net/blocking_link.h"

namespace ccr::archive {

inline constexpr std::string_view kFeedPurpose = "archive";
inline constexpr size_t kBatchBytes = 8 * kMiB;  // and then one more entry

struct WitnessState {
  protocol::Position checkpoint;    // of its image, which its log follows
  bool has_merged_traffic = false;  // it had served somebody by then
  protocol::Index released = 0;     // as its disk has it
  uint64_t conversion = 0;
  protocol::GenerationId generation = 0;  // these two are of the last record that it knows
  uint64_t version = 0;
  bool is_following = false;  // a live primary
  bool was_recorded = false;  // as an archiver has told this host
  UnixMicros now = 0;
  bool can_continue = true;  // from the position that it was asked for
};

// What an archiver tells a primary's host. It leaves out what it does not know yet.
struct ArchiverState {
  std::optional<int64_t> lag_us;
  std::optional<uint64_t> conversion;  // of the archive's last era
  std::string problem;
};

struct Batch {
  WitnessState witness;
  std::vector<protocol::Entry> entries;
};

class Feed {
 public:
  // `security` must outlive it. `url` tells the archives of one workload apart.
  Feed(const net::Security& security, protocol::Member member, std::string url)
      : security_(&security), member_(std::move(member)), url_(std::move(url)) {}

  const protocol::Member& member() const { return member_; }

  // Of a witness. The last two also have it keep the log after entry `stored`, and say that it was recorded.
  Result<WitnessState> state();
  Result<WitnessState> keep_log(protocol::Index stored);
  // Only released entries, unless `through` is given. The caller must then know that entry's checksum.
  Result<Batch> read_log(const protocol::Position& after, protocol::Index stored,
                         std::optional<protocol::Index> through = {});

  // Of a primary.
  Result<Peers> peers();
  Result<> report(const ArchiverState& state);
  Result<protocol::Mark> last_epoch();  // once it has been handed over: all later ones are empty

 private:
  template <typename T>
  Result<T> ask(nlohmann::json request);
  Result<nlohmann::json> exchange(const nlohmann::json& request);

  const net::Security* security_;
  protocol::Member member_;
  std::string url_;
  std::optional<net::BlockingLink> link_;
};

void to_json(nlohmann::json& json, const WitnessState& state);
void from_json(const nlohmann::json& json, WitnessState& state);
void to_json(nlohmann::json& json, const ArchiverState& state);
void from_json(const nlohmann::json& json, ArchiverState& state);

}  // namespace ccr::archive
