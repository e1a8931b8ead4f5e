#include "host/readers.h"

namespace ccr::host {

net::Server::OnHello reception_for_readers(copy::Workers& workers, control::Answerer answerer) {
  static constexpr long kMaxReaders = 8;
  // Each reader holds a share of the answerer.
  return [&workers, shared = std::make_shared<control::Answerer>(std::move(answerer))](
             const nlohmann::json& /*hello*/, net::Incoming incoming) {
    if (shared.use_count() > kMaxReaders) return incoming.refuse("it is busy with other readers");
    workers.try_start([&workers, shared, incoming = std::move(incoming)](const Result<>& thread) mutable {
      if (!thread) return incoming.refuse(thread.error().message);
      net::BlockingLink link = net::BlockingLink::accept(std::move(incoming));
      const std::stop_callback on_stop(workers.stop_token(), link.canceller());
      std::ignore = control::answer_query(link, *shared);
    });
  };
}

}  // namespace ccr::host
