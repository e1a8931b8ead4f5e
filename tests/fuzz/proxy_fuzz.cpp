// Gives the same bytes to the reader of PROXY headers: as they are, and after the start of each version.
#include "gateway/proxy_header.h"

namespace ccr::gateway {
namespace {

void fuzz(ByteView input) {
  using namespace std::string_view_literals;
  for (const std::string_view start : {""sv, "PROXY TCP"sv, "\r\n\r\n\0\r\nQUIT\n"sv}) {
    Bytes received(start.begin(), start.end());
    append(received, input);
    const std::optional<ProxyHeader> header = parse_proxy_header(received).value_or(std::nullopt);
    if (!header) continue;
    CCR_CHECK(header->size <= received.size() && header->size <= kMaxProxyHeader);
    if (header->client) CCR_CHECK(net::Address::parse(header->client->text()));
  }
}

}  // namespace
}  // namespace ccr::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::gateway::fuzz({data, size});
  return 0;
}
