#include "backup/links.h"

namespace ccr::backup {

Result<> send_reply(net::BlockingLink& link, Reply kind, ByteView body) {
  const auto tag = static_cast<uint8_t>(kind);
  return link.send({ByteView(&tag, 1), body});
}

void send_outcome(net::BlockingLink& link, const Result<>& outcome) {
  std::ignore = outcome ? send_reply(link, Reply::kDone)
                        : send_reply(link, Reply::kFailed, as_bytes(outcome.error().message));
}

Result<Received> receive_reply(net::BlockingLink& link) {
  Reader reader(CCR_TRY(link.receive()));
  const Received received{reader.fixed<Reply>(), reader.rest()};
  if (received.kind == Reply::kFailed) return fail("{}", as_text(received.body));
  if (received.kind < Reply::kBytes || received.kind > Reply::kFailed) return fail("its answer is malformed");
  return received;
}

}  // namespace ccr::backup
