// Runs a real guest one epoch at a time, and shows each epoch as old and new pages.
#pragma once

#include <map>

#include "base/mapping.h"
#include "bench/codecs/method.h"
#include "channel/guest_process.h"
#include "codec/delta.h"

namespace ccr::codecs {

class Recorder {
 public:
  // `command` is the guest's path and its arguments.
  static Result<std::unique_ptr<Recorder>> start(const std::vector<std::string>& command,
                                                 uint64_t heap_bytes);

  // Its bytes follow the epochs. Its resident pages are those of the start.
  const BaseImage& image() const { return image_; }

  // Gives the guest these events, and returns the epoch that they make. It lasts until the next call.
  Result<const Epoch*> run_epoch(ByteView events);
  // Fails unless the recorded epochs add up to what the guest's memory holds.
  Result<> verify();

 private:
  Recorder() = default;

  Result<> wait_until_ready();
  Result<> copy_base_image();
  Result<> collect_chunks(uint64_t request);
  Result<> apply(ByteView raw_delta);
  Result<> wait();

  Fd memory_;
  Mapping copy_;
  BaseImage image_;
  std::unique_ptr<channel::GuestProcess> guest_;
  uint64_t events_pushed_ = 0;
  codec::Encoder encoder_;
  codec::Decoder decoder_;
  std::map<PageNumber, Bytes> old_pages_;
  Epoch epoch_;
};

}  // namespace ccr::codecs
