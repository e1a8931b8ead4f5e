#include "backup/links.h"

namespace ccr::backup {
namespace {

// A host cannot say why to a reader that takes nothing.
Error explain_cut(Error error) {
  if (error.code == ECONNRESET)
    error.message +=
        "; that host has stopped, or its disk had no room to keep the epoch for so slow a reader";
  return error;
}

}  // namespace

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
  if (received.kind < Reply::kBytes || received.kind > Reply::kWarning)
    return fail("its answer is malformed");
  return received;
}

Result<net::BlockingLink> dial(const net::Security& security, const std::string& address,
                               std::string_view purpose) {
  constexpr Duration kDialLimit = 2s;
  constexpr Duration kHostSilenceLimit = 30s;
  const net::Address parsed = CCR_TRY(net::Address::parse(address));
  net::BlockingLink link =
      CCR_TRY(net::BlockingLink::dial(security, parsed, {{"purpose", purpose}, {"to", 0}}, kDialLimit));
  link.set_timeout(kHostSilenceLimit);
  return link;
}

Source receive_file(net::BlockingLink& link, std::function<Result<>(const Received&)> watch) {
  return [&link, watch = std::move(watch),
          unread = ByteView()](std::span<uint8_t> to) mutable -> Result<size_t> {
    while (unread.empty()) {
      const Received received = CCR_TRY(receive_reply(link).map_error(explain_cut));
      if (received.kind == Reply::kDone) return 0;
      if (watch) CCR_TRY(watch(received));
      if (received.kind == Reply::kBytes) unread = received.body;
    }
    const size_t count = std::min(to.size(), unread.size());
    std::copy_n(unread.data(), count, to.data());
    unread = unread.subspan(count);
    return count;
  };
}

}  // namespace ccr::backup
