// The link on which an archiver asks a host about one copy. One thread at a time uses a Feed, and the calls
// block.
//
// The hello is {"purpose": "archive", "to": 0}. Each request is JSON with "ask" and "copy", and each answer
// has "value" or "error". Those to "log", "prelude" and "peers" are followed by one transfer, with the
// entries or the addresses.
#pragma once

#include "archive/claim_ledger.h"
#include "archive/objects.h"
#include "net/blocking_link.h"

namespace ccr::archive {

inline constexpr std::string_view kFeedPurpose = "archive";
inline constexpr size_t kBatchBytes = 8 * kMiB;  // and then one more entry

struct WitnessState {
  protocol::Position checkpoint;     // of its image, which its log follows
  bool has_merged_traffic = false;   // it had served somebody by then
  std::optional<uint64_t> progress;  // Streams::progress then; not from 0.5.0
  protocol::Index released = 0;      // as its disk has it
  protocol::Index failed_check = 0;  // the last entry with a page's check that it has failed
  uint64_t conversion = 0;
  protocol::GenerationId generation = 0;  // these two are of the last record that it knows
  uint64_t version = 0;
  bool is_following = false;  // a live primary
  bool was_recorded = false;  // as an archiver has told this host
  UnixMicros now = 0;
  bool can_continue = true;  // from the position that it was asked for
  bool is_pressed = false;   // nor keep its own log much longer; only an archiver of 0.6.0 reads this
};

// How far an archive is. A witness keeps the log after that.
struct Stored {
  protocol::Index through = 0;
  // One of any other conversion keeps its image as it is too, since an era's first base may need that.
  std::optional<uint64_t> based{};
};

struct PrimaryState {
  protocol::Mark released;
  protocol::GenerationId generation = 0;
  UnixMicros now = 0;
  bool has_served = true;  // any client, in its term
};

// What an archiver tells the hosts of a primary and its standby. It leaves out what it does not know.
struct ArchiverState {
  std::optional<int64_t> lag_us;       // as of no earlier than the link's last answer
  std::optional<uint64_t> conversion;  // of the archive's last era
  std::string problem;
  bool is_broken = false;    // a restore would fail, whatever was said before
  uint64_t claims = 0;       // as in the log's last object
  bool is_replaced = false;  // by the last of those
  protocol::GenerationId generation = 0;
  protocol::Index end = 0;           // in that generation, it needs nothing of any witness up to this entry
  std::optional<std::string> lacks;  // the moments that it cannot restore
};

// What a primary's host knows, whether or not it holds replies.
struct Coverage {
  protocol::GenerationId generation = 0;
  protocol::Index released = 0;  // in its term
  protocol::Index archived = 0;  // by every archive of its record
};

struct Batch {
  WitnessState witness;
  std::vector<protocol::Entry> entries;
  std::optional<protocol::Position> before{};  // if they are of the past, as a prelude is
};

// What led up to a witness's first checkpoint, as far back as its primary's host has kept that.
struct Prelude {
  protocol::Position before;
  std::vector<protocol::Entry> entries{};
};

class Feed {
 public:
  // `security` must outlive it. `url` tells the archives of one workload apart.
  Feed(const net::Security& security, protocol::Member member, std::string url)
      : security_(&security), member_(std::move(member)), url_(std::move(url)) {}

  const protocol::Member& member() const { return member_; }

  // Of a witness. The last two also have it keep what the archive lacks, and say that it was recorded.
  Result<WitnessState> state();
  Result<WitnessState> keep_log(const Stored& stored);
  // Only released entries, unless `through` is given. The caller must then know that entry's checksum.
  Result<Batch> read_log(const protocol::Position& after, const Stored& stored,
                         std::optional<protocol::Index> through = {});

  // Of a primary.
  Result<Peers> peers();
  Result<std::optional<PrimaryState>> primary_state();  // fails while it holds replies; nothing from 0.5.0
  Result<Coverage> coverage();
  Result<protocol::Mark> close_epoch();
  Result<Prelude> prelude(const protocol::Position& end);
  Result<protocol::Mark> last_epoch();  // once it has been handed over: all later ones are empty

  Result<> report(const ArchiverState& state);  // to any copy's host
  // With any host, which need have no copy. Returns all that it knows, once that is on its disk.
  Result<std::vector<ClaimNews>> trade_claims(protocol::WorkloadId workload,
                                              const std::vector<ClaimNews>& news, bool is_from_store);

 private:
  template <typename T>
  Result<T> ask(nlohmann::json request);
  Result<Bytes> receive_transfer();
  Result<nlohmann::json> exchange(const nlohmann::json& request);

  const net::Security* security_;
  protocol::Member member_;
  std::string url_;
  std::optional<net::BlockingLink> link_;
};

void to_json(nlohmann::json& json, const WitnessState& state);
void from_json(const nlohmann::json& json, WitnessState& state);
void to_json(nlohmann::json& json, const PrimaryState& state);
void from_json(const nlohmann::json& json, PrimaryState& state);
void to_json(nlohmann::json& json, const Coverage& coverage);
void from_json(const nlohmann::json& json, Coverage& coverage);
void to_json(nlohmann::json& json, const ArchiverState& state);
void from_json(const nlohmann::json& json, ArchiverState& state);

}  // namespace ccr::archive
