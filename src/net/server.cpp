#include "net/server.h"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <list>
#include <thread>

#include "base/thread.h"
#include "net/connection.h"
#include "net/socket.h"

namespace ccr::net {
namespace {

constexpr size_t kMaxHandshakes = 256;
constexpr Duration kHandshakeTimeout = 2s;
constexpr Duration kComplaintInterval = 10s;

// Peers learn of this process's death when its port closes, and Linux closes a dying process's descriptors
// from the highest down. prepare_descriptors() has grown their table that far.
Fd move_to_top(Fd listener) {
  const long lowest = std::min(::sysconf(_SC_OPEN_MAX), 16'384L) * 63 / 64;
  Fd moved(::fcntl(listener.get(), F_DUPFD_CLOEXEC, lowest));
  return moved ? std::move(moved) : std::move(listener);
}

class ListeningServer final : public Server {
 public:
  ListeningServer(std::unique_ptr<Loop> loop, Fd listener, Address address, Security security,
                  OnHello on_hello, OnHello on_reader)
      : address_(std::move(address)),
        security_(std::move(security)),
        on_hello_(std::move(on_hello)),
        on_reader_(std::move(on_reader)),
        loop_(std::move(loop)),
        acceptor_(*loop_, std::move(listener),
                  [this](Fd socket, const SocketAddress& peer) { begin(std::move(socket), peer); }),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

  const Address& address() const override { return address_; }

 private:
  struct Handshake {
    SocketAddress peer;
    std::unique_ptr<Connection> connection;
    Watch watch;
    Timer deadline;
  };
  using Place = std::list<Handshake>::iterator;

  void run(const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "accept");
    const std::stop_callback wake(stop, [this] { loop_->mailbox().wake(); });
    while (!stop.stop_requested()) loop_->run_once(Time::max());
  }

  void begin(Fd socket, const SocketAddress& peer) {
    if (handshakes_.size() == kMaxHandshakes) drop(handshakes_.begin(), "too many handshakes at once");
    const auto place = handshakes_.insert(handshakes_.end(),
                                          {peer, std::make_unique<Connection>(security_, std::move(socket))});
    place->watch =
        loop_->watch(place->connection->socket(), EPOLLIN, [this, place](uint32_t) { advance(place); });
    place->deadline =
        loop_->at(Clock::now() + kHandshakeTimeout, [this, place] { drop(place, "no hello in time"); });
  }

  void advance(Place place) {
    Connection& connection = *place->connection;
    const auto frame = connection.read().and_then([&](bool) { return connection.next_frame(); });
    if (!frame && frame.error().cause == Closed::Cause::kPeerClosed) {
      handshakes_.erase(place);  // a port check, or a dialer that changed its mind
    } else if (!frame) {
      drop(place, frame.error().message);
    } else if (*frame) {
      hand_over(place, decode_hello(**frame));
    } else {
      connection.flush();
      place->watch.set_events(connection.wants_to_send() ? EPOLLIN | EPOLLOUT : EPOLLIN);
    }
  }

  void hand_over(Place place, const Result<Hello>& hello) {
    const SocketAddress peer = place->peer;
    const Result<Version> version =
        hello.and_then([](const Hello& valid) { return choose_version(kSpokenVersions, valid.versions); });
    const OnHello& receiver = place->connection->is_read_only() ? on_reader_ : on_hello_;
    Incoming incoming(std::move(place->connection), version.value_or(0));
    handshakes_.erase(place);
    if (!version) {
      complain(peer, version.error().message);
      return incoming.refuse(version.error().message);
    }
    if (!receiver) return incoming.refuse("that secret is read-only");
    try {
      receiver(hello->body, std::move(incoming));
    } catch (const nlohmann::json::exception& error) {
      complain(peer, error.what());
    }
  }

  void drop(Place place, std::string_view reason) {
    complain(place->peer, reason);
    handshakes_.erase(place);
  }

  // Strangers must not be able to fill the log.
  void complain(const SocketAddress& peer, std::string_view reason) {
    ++refusals_;
    if (Clock::now() < next_complaint_) return;
    next_complaint_ = Clock::now() + kComplaintInterval;
    spdlog::warn("refused a link from {}: {} ({} refused so far)", peer.numeric().text(), reason, refusals_);
  }

  const Address address_;
  const Security security_;
  const OnHello on_hello_;
  const OnHello on_reader_;
  const std::unique_ptr<Loop> loop_;
  std::list<Handshake> handshakes_;  // oldest first
  uint64_t refusals_ = 0;
  Time next_complaint_;
  Acceptor acceptor_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const Address& address, const Security& security,
                                              OnHello on_hello, OnHello on_reader) {
  Fd listener = move_to_top(CCR_TRY(resolve(address).and_then(listen_on)));
  tune_for_peers(listener.get());
  Address bound{address.host, local_address(listener.get()).port};
  std::unique_ptr<Loop> loop = CCR_TRY(Loop::create());
  return construct<ListeningServer>(std::move(loop), std::move(listener), std::move(bound), security,
                                    std::move(on_hello), std::move(on_reader));
}

Incoming::Incoming(std::unique_ptr<Connection> connection, Version version)
    : connection_(std::move(connection)), version_(version) {}
Incoming::Incoming(Incoming&&) noexcept = default;
Incoming& Incoming::operator=(Incoming&&) noexcept = default;
Incoming::~Incoming() = default;

void Incoming::refuse(std::string_view reason) {
  CCR_CHECK(connection_ != nullptr);
  connection_->answer({.version = 0, .reason = std::string(reason)});
  connection_->flush();
  connection_.reset();
}

std::unique_ptr<Connection> Incoming::accept() {
  CCR_CHECK(connection_ != nullptr);
  connection_->answer({.version = version_});
  return std::move(connection_);
}

}  // namespace ccr::net
