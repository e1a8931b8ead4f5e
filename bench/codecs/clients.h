// What drives each guest. Time is simulated, so an epoch holds the same work however busy the machine is.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/time.h"

namespace ccr::codecs {

struct Scenario {
  std::string kind;
  Duration epoch;
  uint64_t resident_bytes;
  uint64_t dirty_bytes_a_second;  // for the writers
  double requests_a_second;       // for the matcher
  uint32_t seed;
};

class Client {
 public:
  virtual ~Client() = default;
  virtual std::vector<std::string> guest_command(const Path& programs) const = 0;
  // Takes the last epoch's output, and returns the next one's input. Both are events.
  virtual Result<Bytes> next_input(ByteView output) = 0;
};

std::vector<std::string> all_kinds();
std::unique_ptr<Client> make_client(const Scenario& scenario);

}  // namespace ccr::codecs
