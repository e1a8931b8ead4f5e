// The frames of a link to a notary; docs/formats/links.md has their bytes. Pure functions of untrusted input.
#pragma once

#include <variant>

#include "base/error.h"
#include "notary/housing.h"
#include "protocol/record/notary.h"

namespace ccr::notary {

inline constexpr std::string_view kPurpose = "notary";  // in such a link's hello
inline constexpr const char* kWantsHousing =
    "housing";  // likewise, since 0.6.0 would refuse a Presence with it

struct Beat {};  // answered by a Presence

struct Deletion {  // answered by a Signature
  protocol::WorkloadId workload = 0;
};

struct Query {                        // answered by a Held for each entry, and then a Presence
  protocol::WorkloadId workload = 0;  // 0 for all
};

struct EtcdTest {};  // answered by a Presence, once etcd has passed a test by that notary's host

struct Request {
  using Body = std::variant<Beat, protocol::SignRequest, protocol::NoteRequest, Deletion, Query, EtcdTest,
                            protocol::PromiseRequest>;

  uint64_t id = 0;  // 0: only a Beat is answered, and the notary may put off the sync
  Body body;
};

struct Presence {
  protocol::Notary self;  // its disk is 0 while it has no file
  bool can_write = false;
  bool is_leaving = false;
  bool is_slow = false;
  std::shared_ptr<const Housing> housing{};  // if the hello asked for it, and the host can tell
};

struct Held {
  protocol::WorkloadId workload = 0;
  protocol::NotaryEntry entry;
};

struct Failure {
  std::string reason;
};

struct Reply {
  using Body = std::variant<Presence, protocol::Signature, Held, Failure>;

  uint64_t id = 0;  // the request's
  Body body;
};

Bytes encode(const Request& request);
Bytes encode(const Reply& reply);
Result<Request> decode_request(ByteView frame);
Result<Reply> decode_reply(ByteView frame);

}  // namespace ccr::notary
