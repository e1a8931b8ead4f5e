// ccr's codec as a method. It repeats the guest's diff, so that its cost is counted, but what it encodes is
// the guest's own raw deltas: the bytes are those that a host would send.
#pragma once

#include "base/wire.h"
#include "bench/codecs/method.h"
#include "codec/delta.h"
#include "codec/diff.h"

namespace ccr::codecs {

class CcrMethod : public Method {
 public:
  CcrMethod(const BaseImage& image, codec::Effort effort, codec::Form form = codec::Form::kPacked)
      : page_count_(image.bytes.size() / kPageSize), effort_(effort), form_(form) {}

  void encode(const Epoch& epoch, Bytes& out) override;
  Result<> decode(ByteView encoded, Replica& replica) override;
  uint64_t reference_bytes() const override { return most_pages_ * kPageSize; }

 private:
  void repeat_diff(const Epoch& epoch);

  PageNumber page_count_;
  codec::Effort effort_;
  codec::Form form_;
  codec::Simd simd_ = codec::best_simd();
  codec::Encoder encoder_;
  codec::Decoder decoder_;
  Bytes chunk_ = Bytes(128 * kKiB);
  size_t most_pages_ = 0;
};

}  // namespace ccr::codecs
