// Where a copy keeps a guest's state: in memory, or on a witness's disk. It belongs to the copy's thread.
#pragma once

#include "copy/workers.h"
#include "image/digest.h"
#include "image/doubt.h"
#include "protocol/environment.h"

namespace ccr::copy {

// Blocks, so it runs on another thread.
using DigestWork = std::function<Result<image::Digest>()>;

// A digest that `ccr verify` has asked for, and does not collect, is dropped after this long.
inline constexpr Duration kCollectWithin = 30s;

class Storage {
 public:
  virtual ~Storage() = default;

  // As in protocol::Environment.
  virtual protocol::Ticket store_term(protocol::Term /*term*/) { return 0; }
  virtual protocol::Ticket store_entry(const protocol::Entry& /*entry*/) { return 0; }
  virtual protocol::Ticket store_truncation(protocol::Index /*keep_through*/) { return 0; }
  virtual void apply(const protocol::Entry& entry) = 0;
  virtual void remember(const protocol::Record& /*record*/) {}
  virtual bool ready_to_run() const { return false; }
  virtual bool is_far_behind() const { return false; }  // in applying, which a takeover must finish first

  virtual Result<protocol::Ticket> stored() = 0;     // what is durable; an error is final
  virtual bool backlogged() const = 0;               // entries come faster than it can absorb them
  virtual bool lacks_room() const { return false; }  // and it must get none at all for now
  virtual Time work(Time now) = 0;  // after each batch of the calls above, and by the time returned
  virtual uint64_t disk_bytes() const { return 0; }

  virtual std::shared_ptr<image::BlockSink> sink() = 0;  // null unless it is there to be filled

  // Mark comes before that entry is stored. Take gives nothing until the copy has reached it.
  virtual void mark_digest(protocol::Index index, Time now) = 0;
  virtual DigestWork take_digest(protocol::Index index) = 0;

  virtual image::Doubt* doubt() = 0;  // null unless it follows a primary
  // One of these ends it.
  virtual void clear_of_doubt(protocol::Index through) = 0;
  virtual void condemn(const Error& damage) = 0;
};

}  // namespace ccr::copy
