// Ends a program with a `main` by SIGTERM, for a restart. Its guest runs on a copy of the image and has no
// replicas, so an ending that fails leaves no trace. This stands in for its primary and its gateways.
#pragma once

#include "channel/guest_process.h"
#include "protocol/record/record.h"
#include "protocol/streams/streams.h"

namespace ccr::copy {

class ProgramEnding {
 public:
  // `guest` is parked. It may be waiting for its clients to leave, so they do at `clients_leave`.
  ProgramEnding(channel::GuestProcess& guest, const protocol::Spec& spec, const protocol::Streams& streams,
                Time clients_leave);

  // True once it has ended, and its image stands still. Fails if it may have been unable to save.
  Result<bool> advance();
  // Events for the gateways, in pieces that each fit in an entry.
  const std::vector<Bytes>& output() const { return output_; }

 private:
  Result<> take_output();
  void tell(const Event& event) { append_event(untold_, event); }
  void push_input();

  channel::GuestProcess& guest_;
  const protocol::Streams& streams_;
  Time clients_leave_;
  bool has_dialled_ = false;
  bool has_sent_to_peer_ = false;
  bool may_await_peer_ = false;  // an epoch has ended since
  Bytes untold_;
  std::vector<Bytes> output_;
  size_t output_size_ = 0;
  uint64_t last_request_ = 0;  // for the epoch after its end
  uint64_t satisfied_request_ = 0;
};

}  // namespace ccr::copy
