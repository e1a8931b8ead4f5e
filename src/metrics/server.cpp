#include "metrics/server.h"

#include <civetweb.h>

#include <array>

#include "net/socket.h"

namespace ccr::metrics {
namespace {

struct Response {
  int status;
  std::string body;
};

Response respond(const Source& source, std::string_view path) {
  if (path == "/metrics") return {200, source.page().text()};
  if (path != "/health") return {404, "ask for /metrics or /health\n"};
  const Result<> health = source.health();
  return health ? Response{200, "ok\n"} : Response{503, health.error().message + "\n"};
}

int on_request(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const Response response = respond(*static_cast<const Source*>(request.user_data), request.local_uri);
  mg_response_header_start(connection, response.status);
  mg_response_header_add(connection, "Content-Type", "text/plain; version=0.0.4; charset=utf-8", -1);
  mg_response_header_add(connection, "Content-Length", std::to_string(response.body.size()).c_str(), -1);
  mg_response_header_send(connection);
  if (std::string_view(request.request_method) != "HEAD") {
    mg_write(connection, response.body.data(), response.body.size());
  }
  return response.status;
}

// Debian's build of the library takes only IPv4 addresses, and would not say why it cannot listen.
Result<std::string> check_address(const net::Address& address) {
  const net::SocketAddress resolved = CCR_TRY(net::resolve(address));
  if (resolved.get()->sa_family != AF_INET) return fail("{} is not an IPv4 address", address.text());
  const Fd probe = CCR_TRY(net::listen_on(resolved));
  return net::local_address(probe.get()).text();
}

}  // namespace

void Server::Stop::operator()(mg_context* context) const { mg_stop(context); }

Result<Server> Server::start(const std::optional<net::Address>& address, Source source) {
  Server server;
  if (!address) return server;
  const Result<std::string> numeric = check_address(*address);
  if (!numeric) return fail("--metrics: {}", numeric.error().message);
  server.source_ = std::make_unique<Source>(std::move(source));
  const mg_callbacks callbacks{.begin_request = on_request};
  std::array<const char*, 7> options{"listening_ports",    numeric->c_str(), "num_threads", "4",
                                     "request_timeout_ms", "5000",           nullptr};
  server.context_.reset(mg_start(&callbacks, server.source_.get(), options.data()));
  if (!server.context_) return fail("--metrics: cannot serve on {}", *numeric);
  return server;
}

}  // namespace ccr::metrics
