#include "metrics/server.h"

#include <fcntl.h>
#include <microhttpd.h>

#include <list>
#include <mutex>

#include "net/socket.h"

namespace ccr::metrics {
namespace {

// No thread waits for a connection, so idle ones cost only descriptors.
constexpr unsigned kThreads = 2;
constexpr unsigned kMaxConnections = 96;
constexpr size_t kKeptConnections = 32;  // fewer than one thread may have
constexpr unsigned kIdleSeconds = 5;

struct Response {
  unsigned status;
  std::string body;
};

Response respond(const Source& source, std::string_view path) {
  if (path == "/metrics") return {200, source.page().text()};
  if (path != "/health") return {404, "ask for /metrics or /health\n"};
  const Result<> health = source.health();
  return health ? Response{200, "ok\n"} : Response{503, health.error().message + "\n"};
}

MHD_Result on_request(void* source, MHD_Connection* connection, const char* path, const char* /*method*/,
                      const char* /*version*/, const char* /*upload*/, size_t* /*size*/, void** /*state*/) {
  Response response = respond(*static_cast<const Source*>(source), path);
  const std::unique_ptr<MHD_Response, decltype(&MHD_destroy_response)> answer(
      MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  if (!answer) return MHD_NO;
  MHD_add_response_header(answer.get(), "Content-Type", "text/plain; version=0.0.4; charset=utf-8");
  return MHD_queue_response(connection, response.status, answer.get());
}

Result<Fd> listen_on(const net::Address& address) {
  const net::SocketAddress resolved = CCR_TRY(net::resolve(address));
  if (resolved.get()->sa_family != AF_INET) return fail("{} is not an IPv4 address", address.text());
  return net::listen_on(resolved);
}

}  // namespace

// The oldest connection makes way for a new one, so that no number of idle ones keeps out a health check.
class Server::Connections {
 public:
  static void notify(void* self, MHD_Connection* connection, void** /*state*/,
                     MHD_ConnectionNotificationCode code) {
    Connections& all = *static_cast<Connections*>(self);
    const std::lock_guard lock(all.mutex_);
    all.open_.remove_if([&](const Open& one) { return one.connection == connection; });
    if (code != MHD_CONNECTION_NOTIFY_STARTED) return;
    if (all.open_.size() == kKeptConnections) {
      ::shutdown(all.open_.front().socket.get(), SHUT_RDWR);
      all.open_.pop_front();
    }
    const int socket = MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
    all.open_.push_back({connection, Fd(::fcntl(socket, F_DUPFD_CLOEXEC, 0))});
  }

 private:
  struct Open {
    const MHD_Connection* connection;
    Fd socket;  // a duplicate, whose number no other thread can free
  };
  std::mutex mutex_;
  std::list<Open> open_;
};

void Server::Stop::operator()(MHD_Daemon* daemon) const { MHD_stop_daemon(daemon); }

Result<Server> Server::start(const std::optional<net::Address>& address, Source source) {
  Server server;
  if (!address) return server;
  Result<Fd> listener = listen_on(*address);
  if (!listener) return fail("--metrics: {}", listener.error().message);
  server.source_ = std::make_unique<Source>(std::move(source));
  server.connections_ = std::make_shared<Connections>();
  server.daemon_.reset(MHD_start_daemon(
      MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC, 0, nullptr, nullptr, on_request, server.source_.get(),  //
      MHD_OPTION_LISTEN_SOCKET, listener->release(),                                                      //
      MHD_OPTION_THREAD_POOL_SIZE, kThreads,                                                              //
      MHD_OPTION_CONNECTION_LIMIT, kMaxConnections,                                                       //
      MHD_OPTION_NOTIFY_CONNECTION, &Connections::notify, server.connections_.get(),                      //
      MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds, MHD_OPTION_END));
  if (!server.daemon_) return fail("--metrics: cannot serve on {}", address->text());
  return server;
}

}  // namespace ccr::metrics
