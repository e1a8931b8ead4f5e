#include "control/known_hosts.h"

#include "base/json.h"
#include "net/blocking_link.h"

namespace ccr::control {

Result<HostNames> ask_known_hosts(const net::Security& security, const std::string& address,
                                  const HostNames& add, directory::DiskVariety variety) {
  constexpr Duration kAnswerLimit = 3s;
  const net::Address host = CCR_TRY(net::Address::parse(address));
  Result<net::BlockingLink> link =
      net::BlockingLink::dial(security, host, {{"purpose", kKnownHostsPurpose}, {"to", 0}}, kAnswerLimit);
  if (!link && link.error().kind == Error::Kind::kNoSuchCopy) return HostNames();
  if (!link) return tl::unexpected(link.error());
  // A host before 0.6.0 needs "forget".
  CCR_TRY(link->send_json({{"add", add}, {"forget", HostNames()}, {"variety", variety}}));
  const Json answer = CCR_TRY(link->receive_json());
  return reading_json("the answer from " + address,
                      [&]() -> Result<HostNames> { return answer.get<HostNames>(); });
}

}  // namespace ccr::control
