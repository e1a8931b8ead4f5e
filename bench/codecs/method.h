// A way to send an epoch's pages. One thread runs all of the benchmark.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/page.h"

namespace ccr::codecs {

struct ChangedPage {
  PageNumber number;
  const uint8_t* before;
  const uint8_t* after;
};

struct Epoch {
  std::vector<ChangedPage> pages;  // ascending
  std::vector<Bytes> raw_deltas;   // as the guest wrote them
  Bytes output;                    // its replies, as events
};

// Finds the replica's copy of one of the epoch's pages, which holds the old contents. Null for any other.
class Replica {
 public:
  virtual ~Replica() = default;
  virtual uint8_t* page(PageNumber number) = 0;
};

class Method {
 public:
  virtual ~Method() = default;
  virtual void encode(const Epoch& epoch, Bytes& out) = 0;
  virtual Result<> decode(ByteView encoded, Replica& replica) = 0;
  // The most memory that it has needed for old contents.
  virtual uint64_t reference_bytes() const { return 0; }
};

struct NamedMethod {
  std::string name;
  std::unique_ptr<Method> method;
};

// What the replica holds before the first epoch.
struct BaseImage {
  ByteView bytes;
  std::vector<PageNumber> resident;
};

using MethodMaker = std::vector<NamedMethod> (*)(const BaseImage& image);

// A method that takes each page alone. It frames one with 6 bytes: its number, and the size of its encoding.
class PageMethod : public Method {
 public:
  static constexpr size_t kRoom = 3 * kPageSize;

  void encode(const Epoch& epoch, Bytes& out) final;
  Result<> decode(ByteView encoded, Replica& replica) final;

 protected:
  // `out` has kRoom bytes. A result of kPageSize or more means that the page is sent as it is.
  virtual size_t encode_page(const ChangedPage& page, uint8_t* out) = 0;
  virtual bool decode_page(ByteView encoded, uint8_t* page) = 0;
};

}  // namespace ccr::codecs
