// Text that an operator or an S3 server gives: a file of credentials, flags' values, and listings.
#include "archive/archive.h"
#include "archive/s3_client.h"
#include "gateway/proxy_header.h"
#include "guests/matcher/credentials.h"

namespace ccr {
namespace {

void read_credentials(const std::string& text) {
  try {
    matcher::credentials.parse(text);
  } catch (const std::runtime_error&) {
    return;
  }
  const matcher::Credential* trader = matcher::credentials.find("A");
  CCR_CHECK(matcher::credentials.are_required() && (trader == nullptr || !trader->accepts("")));
}

void read_listing(const std::string& text) {
  const Result<archive::S3Page> page = archive::parse_listing(as_bytes(text), "p/");
  for (const std::string& folder : page.value_or(archive::S3Page()).folders)
    CCR_CHECK(!folder.empty() && folder.find('/') == std::string::npos);
}

void fuzz(const std::string& text) {
  read_credentials(text);
  for (const auto& [start, size] : {std::pair(+"A:$5$", 43), {"A:$6$rounds=", 86}, {"A:$2b$0", 53}})
    read_credentials(start + text + "$" + std::string(size, 'a'));

  read_listing(text);
  read_listing("<ListBucketResult><Contents><Key>p/" + text +
               "</Key></Contents><Contents><Key>p/m</Key></Contents></ListBucketResult>");

  const std::string word = text.substr(0, 100);
  for (const std::string start : {"", "s3://", "file://"}) std::ignore = archive::canonical_url(start + word);
  for (const std::string start : {"", "10.0.0.0/", "fd00::"}) {
    if (const auto network = gateway::Network::parse(start + word)) network->contains(word);
  }
}

}  // namespace
}  // namespace ccr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
