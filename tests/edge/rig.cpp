#include "tests/edge/rig.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "edge/raw_sockets.h"
#include "net/socket.h"

namespace ccr::edge {
namespace {

constexpr Duration kLease = 60ms;
constexpr size_t kEpochsInFlight = 12;
constexpr Duration kNoticeOfKill = 15ms;
constexpr Duration kNoticeOfSilence = 120ms;

// A child must not keep the clients' sockets open.
void close_tcp_sockets() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int fd = std::stoi(entry.path().filename());
    int protocol = 0;
    socklen_t size = sizeof protocol;
    if (::getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 && protocol == IPPROTO_TCP)
      ::close(fd);
  }
}

// Those that the packaged unit has.
void keep_only_needed_capabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  const uint32_t low = 1 << CAP_NET_ADMIN | 1 << CAP_NET_RAW;
  const uint32_t high = 1 << (CAP_BPF - 32);
  std::array<__user_cap_data_struct, 2> sets{{{low, low, 0}, {high, high, 0}}};
  CCR_CHECK(::syscall(SYS_capset, &header, sets.data()) == 0);
}

}  // namespace

Result<Reservation> reserve(const tcp::Subnet& address) {
  const Device device = CCR_TRY(Device::find(Network::kDevice));
  const std::shared_ptr<const FrameSockets> frames = CCR_TRY(FrameSockets::open());
  Reservation reservation = CCR_TRY(Reservation::make(device, address, frames));
  reservation.set_recall_key({});
  return reservation;
}

Workload::Workload(const Network& network, net::Loop& loop, int last_part)
    : network_(network), loop_(loop), address_(network.address(last_part)) {
  const Fd memory(::memfd_create("controls", MFD_CLOEXEC));
  CCR_CHECK(::ftruncate(memory.get(), sizeof(Controls)) == 0);
  controls_ = Mapping::map(memory.get(), sizeof(Controls)).value();
}

Workload::~Workload() {
  while (!primaries_.empty()) kill(primaries_.back());
}

void Workload::kill(pid_t primary) {
  int status = 0;
  ::kill(primary, SIGKILL);
  ::waitpid(primary, &status, 0);
  EXPECT_EQ(status, SIGKILL) << "a primary has stopped by itself";
  std::erase(primaries_, primary);
}

pid_t Workload::start_primary(Network::Machine machine, Duration notice) {
  const Time noticed = Clock::now() + notice;
  ++term_;
  arrived_ = {};
  answers_.clear();
  std::array<int, 2> ends{};
  CCR_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) == 0);
  const Fd link(ends[1]);
  watch_ = loop_.watch(links_.emplace_back(ends[0]).get(), EPOLLIN | EPOLLET, [](uint32_t) {});
  const pid_t child = ::fork();
  if (child != 0) return primaries_.emplace_back(child);
  close_tcp_sockets();
  network_.enter(machine);
  keep_only_needed_capabilities();
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  Result<Reservation> reservation = reserve(address_);
  if (!reservation) fmt::print(stderr, "{}\n", reservation.error().message);
  CCR_CHECK(reservation.has_value());
  for (; controls().only_catches; std::this_thread::sleep_for(1ms))
    CCR_CHECK(reservation->catch_packets().has_value());
  std::this_thread::sleep_until(noticed);
  run_primary(std::move(*reservation), link);
}

void Workload::run_primary(Reservation reservation, const Fd& link) {
  net::Loop loop;
  tcp::StandIn guest;
  Edge edge(loop, std::move(reservation), checkpoint.table, guest);
  guest.inherit(edge.service(), checkpoint);
  if (controls().dismisses) edge.dismiss(dismissal_of(term_ - 1));
  if (listens_early) CCR_CHECK(edge.listen(Clock::now()).has_value());
  const net::Watch watch = loop.watch(link.get(), EPOLLIN | EPOLLOUT | EPOLLET, [](uint32_t) {});
  net::ByteQueue unsent;
  std::deque<Time> closed;
  for (bool is_first = true, is_started = false;; is_first = false) {
    const Time now = Clock::now();
    guest.set_asleep(controls().is_asleep);

    if (is_served() && controls().port_to_dial != 0)
      guest.dial(network_.address(controls().host_to_dial).ip, controls().port_to_dial.exchange(0));
    for (char answer = 0; ::recv(link.get(), &answer, 1, 0) == 1; closed.pop_front()) {
      guest.release_epoch(now);
      edge.set_lease(closed.front() + kLease);
      if (std::exchange(is_started, true)) continue;
      CCR_CHECK(edge.start(now).has_value());
      edge.accept_dismissal(dismissal_of(term_));
      controls().serving = term_;
    }
    Time due = edge.tick(now);
    if ((is_first || guest.has_work() || edge.service().wants_commit(now)) &&
        closed.size() < kEpochsInFlight) {
      const Bytes entry = guest.close_epoch(now).encode();
      const uint64_t size = entry.size();
      unsent.push({reinterpret_cast<const uint8_t*>(&size), sizeof size});
      unsent.push(entry);
      closed.push_back(now);
      due = now;
    }
    if (!unsent.empty())
      unsent.pop(std::max<ssize_t>(0, ::send(link.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL)));
    controls().rollbacks += edge.service().take_rollbacks().size();
    if (edge.has_receipt()) controls().has_receipt = true;
    controls().late_acks = edge.service().counters().late_acks;
    controls().challenged = edge.counters().challenged;
    loop.run_once(std::min(due, now + 10ms));
  }
}

void Workload::step(Time now) {
  if (is_stalled) return;
  const int link = links_.back().get();
  for (ssize_t count = 0; (count = ::recv(link, arrived_.prepare(kMiB), kMiB, 0)) > 0;)
    arrived_.commit(count);
  while (true) {
    Reader reader(arrived_.view());
    const ByteView bytes = reader.raw(reader.fixed<uint64_t>());
    if (!reader.ok()) break;
    const auto entry = tcp::TestEntry::decode(bytes);
    checkpoint.apply(entry);
    ++entries;
    change_bytes += entry.changes.bytes.size();
    answers_.push_back(now + commit_time);
    arrived_.pop(sizeof(uint64_t) + bytes.size());
  }
  for (; !answers_.empty() && answers_.front() <= now; answers_.pop_front())
    ::send(link, "", 1, MSG_NOSIGNAL);
}

void Rig::SetUp() {
  if (!Network::is_possible()) GTEST_SKIP() << "needs root";
  network_.emplace(GetParam());
  workload_ = &workloads_.emplace_back(*network_, loop_, 100);
  primary_ = workload_->start_primary(machine_);
  ASSERT_TRUE(run_until([this] { return workload_->is_served(); }));
}

Workload& Rig::add_workload(int last_part, Network::Machine machine) {
  Workload& workload = workloads_.emplace_back(*network_, loop_, last_part);
  workload.start_primary(machine);
  EXPECT_TRUE(run_until([&] { return workload.is_served(); }));
  return workload;
}

Peer& Rig::connect(uint16_t port, const Peer::Habits& habits, const Workload* to) {
  return connect(open_socket(), port, habits, to);
}

Fd Rig::open_socket() const {
  Fd socket(::socket(GetParam() ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  CCR_CHECK(set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1, "TCP_NODELAY").has_value());
  return socket;
}

Peer& Rig::connect(Fd socket, uint16_t port, const Peer::Habits& habits, const Workload* to) {
  const net::SocketAddress address = socket_address((to != nullptr ? to : workload_)->ip(), port);
  CCR_CHECK(::connect(socket.get(), address.get(), address.size) == 0 || errno == EINPROGRESS);
  return peers_.emplace_back(loop_, std::move(socket), habits, peers_.size());
}

Peer& Rig::accept_dial(uint16_t port, const Peer::Habits& habits) {
  const Fd listener = net::listen_on(socket_address(network_->address(1).ip, port)).value();
  workload_->controls().host_to_dial = 1;
  workload_->controls().port_to_dial = port;
  Fd socket;
  CCR_CHECK(run_until([&] {
    socket = Fd(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    return static_cast<bool>(socket);
  }));
  net::give_up_unanswered(socket.get(), 0s);
  return peers_.emplace_back(loop_, std::move(socket), habits, peers_.size());
}

// Two peers' SYNs may overtake each other, so its id is not known.
const tcp::ConnectionRecord& Rig::record() const {
  static const tcp::ConnectionRecord none;
  const uint16_t port = net::local_address(peers_.front().socket().get()).port;
  for (const auto& [id, found] : workload_->checkpoint.table.records()) {
    if (found.handshake.tuple.peer_port == port) return found;
  }
  return none;
}

bool Rig::run_until(const std::function<bool()>& condition, Duration patience) {
  for (const Time deadline = Clock::now() + patience; !condition();) {
    if (Clock::now() > deadline) return false;
    loop_.run_once(Clock::now() + 500us);
    const Time now = Clock::now();
    for (Workload& workload : workloads_) workload.step(now);
    for (Peer& peer : peers_) peer.step(now);
  }
  return true;
}

void Rig::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool Rig::run_until_all_progress() {
  std::vector<std::pair<const Peer*, uint64_t>> goals;
  for (const Peer& peer : peers_) goals.emplace_back(&peer, peer.sent() + 1);
  return run_until([&] {
    return std::ranges::all_of(goals, [](const auto& goal) { return goal.first->has_reached(goal.second); });
  });
}

void Rig::finish_all() {
  for (Peer& peer : peers_) {
    peer.finish();
    peer.begin_reading();
  }
  EXPECT_TRUE(
      run_until([this] { return std::ranges::count(peers_, Peer::State::kRunning, &Peer::state) == 0; }));
  for (size_t i = 0; const Peer& peer : peers_) {
    EXPECT_EQ(peer.state(), Peer::State::kEnded) << "peer " << i << " sent " << peer.sent() << ", got "
                                                 << peer.received() << ": " << std::strerror(peer.error());
    ++i;
  }
}

void Rig::fail_over(Fault fault) {
  const pid_t old = primary_;
  const Network::Machine old_machine = machine_;
  if (fault == Fault::kPowerCut) network_->set_plugged(old_machine, false);
  if (fault == Fault::kKill || fault == Fault::kPowerCut) workload_->kill(old);
  if (fault == Fault::kFreeze) ::kill(old, SIGSTOP);
  workload_->is_stalled = false;
  machine_ = machine_ == Network::kFirstHost ? Network::kSecondHost : Network::kFirstHost;
  primary_ = workload_->start_primary(machine_, fault == Fault::kKill ? kNoticeOfKill : kNoticeOfSilence);
  EXPECT_TRUE(run_until([this] { return workload_->is_served(); }));
  if (fault == Fault::kFreeze) ::kill(old, SIGCONT);
  if (fault == Fault::kPowerCut) {
    EXPECT_TRUE(
        network_->inside(old_machine, [] { return remove_leftovers(*Device::find(Network::kDevice)); }));
    network_->set_plugged(old_machine, true);
  }
  EXPECT_TRUE(run_until_all_progress());
  if (fault == Fault::kFreeze || fault == Fault::kCutOff) workload_->kill(old);
}

}  // namespace ccr::edge
