// What many workloads of one process cost etcd: a relay before each member counts the dials and the calls.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <barrier>
#include <list>
#include <thread>

#include "directory/etcd.h"
#include "directory/keys.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"
#include "tests/net/support.h"

namespace ccr::testing {
namespace {

using protocol::Lookup;
using protocol::Record;

constexpr size_t kCrowd = 200;

struct Tap {
  enum class Mode : uint8_t { kPasses, kStalls, kHangsUp };

  size_t count(std::string_view text) {
    const std::lock_guard lock(mutex);
    size_t found = 0;
    for (size_t at = requests.find(text); at != std::string::npos; at = requests.find(text, at + 1)) ++found;
    return found;
  }

  std::atomic<Mode> mode = Mode::kPasses;
  std::atomic<const char*> swallowed =
      nullptr;  // a connection that has carried this text is answered no more
  std::atomic<size_t> dials = 0;
  std::mutex mutex;
  std::string requests;
};

class Relay {
 public:
  Relay(Tap& tap, const std::string& endpoint)
      : tap_(tap), member_(must(net::Address::parse(endpoint.substr(endpoint.find("//") + 2)))) {}

  std::string address() const { return net::local_address(listener_.get()).text(); }

 private:
  void accept(const std::stop_token& stop) {
    std::list<std::jthread> connections;
    for (pollfd waiting{listener_.get(), POLLIN, 0}; !stop.stop_requested();) {
      if (::poll(&waiting, 1, 20) <= 0) continue;
      Fd client(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      ++tap_.dials;
      if (tap_.mode != Tap::Mode::kHangsUp)
        connections.emplace_back(std::bind_front(&Relay::carry, this), std::move(client));
    }
  }

  void carry(const std::stop_token& stop, const Fd& client) {
    const Fd server = net::test::connect_plainly(member_);
    std::array<pollfd, 2> ends{{{client.get(), POLLIN, 0}, {server.get(), POLLIN, 0}}};
    std::string asked;
    while (!stop.stop_requested()) {
      if (::poll(ends.data(), ends.size(), 100) <= 0) continue;
      while (tap_.mode == Tap::Mode::kStalls && !stop.stop_requested()) std::this_thread::sleep_for(10ms);
      const bool is_request = ends[0].revents != 0;
      std::string bytes(64 * kKiB, 0);
      const ssize_t size = ::recv(ends[is_request ? 0 : 1].fd, bytes.data(), bytes.size(), 0);
      if (size <= 0) return;
      bytes.resize(size);
      if (is_request) {
        asked += bytes;
        const std::lock_guard lock(tap_.mutex);
        tap_.requests += bytes;
      }
      const char* swallowed = tap_.swallowed;
      if (swallowed == nullptr || asked.find(swallowed) == std::string::npos)
        ::send(ends[is_request ? 1 : 0].fd, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    }
  }

  Tap& tap_;
  const net::Address member_;
  const Fd listener_ = must(net::resolve({"127.0.0.1", 0}).and_then(net::listen_on));
  std::jthread thread_{std::bind_front(&Relay::accept, this)};
};

class EtcdCrowd : public ::testing::Test {
 protected:
  EtcdCrowd() {
    directory::Config config;
    for (const std::string& endpoint : etcd.config.endpoints)
      config.endpoints.push_back(relays.emplace_back(tap, endpoint).address());
    tapped = must(directory::Directory::open(config));
  }

  static Record record(size_t index) { return record_of(fmt::format("w{}", index), index + 1, 9000 + index); }
  static void together(size_t count, const std::function<void(size_t)>& work) {
    std::barrier start(static_cast<ptrdiff_t>(count));
    std::vector<std::jthread> threads;
    threads.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      threads.emplace_back([&, index] {
        start.arrive_and_wait();
        work(index);
      });
    }
  }
  // Each asks again at once, and etcd is back when all have failed twice. Returns the seconds that it took.
  double outlast(Tap::Mode mode) {
    const Time start = Clock::now();
    tap.mode = mode;
    std::atomic<size_t> have_failed = 0;
    together(kCrowd, [&](size_t index) {
      for (int failures = 1; !tapped->lookup(record(index).spec.name, index + 1); ++failures) {
        if (failures == 2 && ++have_failed == kCrowd) tap.mode = Tap::Mode::kPasses;
      }
    });
    const double seconds = to_seconds(Clock::now() - start);
    fmt::print("{} dials and {} calls in {:.1f} s\n", tap.dials.load(), tap.count("POST "), seconds);
    return seconds;
  }

  TestEtcd etcd;
  Tap tap;
  std::list<Relay> relays;
  std::unique_ptr<directory::Directory> tapped;
};

TEST_F(EtcdCrowd, CostsAStalledEtcdFewDialsAndCalls) {
  const double seconds = outlast(Tap::Mode::kStalls);
  EXPECT_LE(tap.dials, 120 + 10 * seconds);
  EXPECT_LE(tap.count("POST "), 200 + 25 * seconds);
}

// Bug 360. A member meets all of these at once when it returns, from each of a thousand hosts.
TEST_F(EtcdCrowd, LeavesASilentMemberAboutOneRequestASecond) {
  must(tapped->etcd().grant_lease(1, 600s));
  const std::vector<std::function<bool()>> calls{
      [&] { return tapped->etcd().renew_lease(1).has_value(); },
      [&] { return tapped->etcd().read_as_write({}, directory::Urgency::kFailover).has_value(); },
      [&] { return tapped->lookup("w0", 1).has_value(); }, [&] { return tapped->hosts().has_value(); }};
  const auto call_all = [&] { together(calls.size(), [&](size_t index) { EXPECT_FALSE(calls[index]()); }); };
  tap.swallowed = "POST";
  call_all();
  const Time start = Clock::now();
  const size_t before = tap.count("POST ");
  call_all();
  EXPECT_LE(tap.count("POST ") - before, 3 * (2 + 1.5 * to_seconds(Clock::now() - start)));
  tap.swallowed = nullptr;
  for (const auto& call : calls) EXPECT_TRUE(eventually(call));
}

TEST_F(EtcdCrowd, BacksOffFromAnEtcdThatHangsUp) {
  const double seconds = outlast(Tap::Mode::kHangsUp);
  EXPECT_LE(tap.dials, 120 + 25 * seconds);
}

TEST_F(EtcdCrowd, ThatIsStuckHoldsUpNeitherALeaseNorATakeover) {
  const Lookup book = must(tapped->create(record(0)));
  must(tapped->etcd().grant_lease(1, 600s));
  tap.swallowed = "kv/range";
  const std::jthread crowd([&](const std::stop_token& stop) {
    together(kCrowd, [&](size_t) {
      while (!stop.stop_requested()) std::ignore = tapped->etcd().call("kv/range", Json::object());
    });
  });
  EXPECT_FALSE(tapped->etcd().call("kv/range", Json::object()));
  EXPECT_TRUE(must(tapped->etcd().renew_lease(1)));
  const int64_t revision = must(tapped->lookup_if_writable("w0", 1)).revision;
  EXPECT_EQ(must(tapped->swap(next_version(book.record), revision)).record.version, 2);
}

// Bug 731. To give up a slow handshake wastes etcd's work on it, and the next is as slow.
TEST(EtcdHandshake, ThatOutlastsItsCallIsKeptButCarriesNoRequest) {
  const TestEtcd etcd(true);
  Tap tap;
  const Relay relay(tap, etcd.config.endpoints[0]);
  directory::Config config = etcd.config;
  config.endpoints = {"https://" + relay.address()};
  tap.mode = Tap::Mode::kStalls;
  const std::unique_ptr<directory::Directory> tapped = must(directory::Directory::open(config));
  const auto fail_to_grant = [&] { EXPECT_FALSE(tapped->etcd().grant_lease(7, 600s)); };
  fail_to_grant();
  fail_to_grant();
  const size_t dials = tap.dials;
  fail_to_grant();
  EXPECT_EQ(tap.dials, dials);

  tap.mode = Tap::Mode::kPasses;
  EXPECT_TRUE(eventually([&] { return tapped->hosts().has_value(); }));
  EXPECT_FALSE(must(tapped->etcd().renew_lease(7)));
}

// Only a session that is resumed needs no certificate.
TEST(EtcdHandshake, ResumesTheSessionOfAnEarlierConnection) {
  const TestEtcd etcd(true);
  directory::Config config = etcd.config;
  const Folder own;
  config.cert_file = own.path / etcd.config.cert_file.filename();
  config.key_file = own.path / "key.pem";
  std::filesystem::copy_file(etcd.config.cert_file, config.cert_file);
  std::filesystem::copy_file(etcd.config.key_file, config.key_file);
  directory::HttpSession session(config);
  const auto is_answered = [&] {
    session.post(config.endpoints[0] + "/v3/maintenance/status", "{}", 0);
    std::optional<directory::HttpReply> reply;
    EXPECT_TRUE(eventually([&] { return (reply = session.poll(Clock::now() + 10ms)).has_value(); }));
    return reply && reply->status == 200 && reply->opened_connection;
  };
  ASSERT_TRUE(is_answered());
  session.post(config.endpoints[0] + "/v3/watch", R"({"create_request": {"key": "AA=="}})",
               1);             // it never ends
  make_certificate(own.path);  // which etcd does not trust
  EXPECT_TRUE(is_answered());
}

// Two rivals swap each record, and both swaps of every third are stale.
TEST_F(EtcdCrowd, SwapsTogetherAndEachWinsOrLosesAlone) {
  std::vector<Lookup> before(kCrowd / 2);
  for (size_t index = 0; index < before.size(); ++index) before[index] = must(tapped->create(record(index)));
  std::vector<Record> after(kCrowd);
  together(kCrowd, [&](size_t rival) {
    const size_t index = rival / 2;
    Record next = next_version(record(index));
    next.primary.id = rival + 1;
    EXPECT_TRUE(eventually([&] {
      return tapped->swap(next, before[index].revision - (index % 3 == 0 ? 1 : 0))
          .map([&](const Lookup& found) { after[rival] = found.record; })
          .has_value();
    }));
  });
  EXPECT_GT(tap.count("request_txn"), 0);
  together(kCrowd, [&](size_t rival) {
    const size_t index = rival / 2;
    EXPECT_EQ(after[rival].version, index % 3 == 0 ? 1 : 2);
    EXPECT_EQ(tapped->lookup(record(index).spec.name, index + 1).value_or(Lookup()).record, after[rival]);
  });
}

class EtcdWatch : public EtcdCrowd {
 protected:
  EtcdWatch() {
    EXPECT_TRUE(is_announced(last.record));
    EXPECT_TRUE(eventually([&] { return tap.count("/v3/watch") > 0; }));
  }
  bool is_announced(const Record& wanted) {
    return eventually([&] {
      const std::lock_guard lock(mutex_);
      return announced_ == wanted;
    });
  }
  const Record& swap() {
    last = must(etcd.directory->swap(next_version(last.record), last.revision));
    return last.record;
  }
  size_t scans() { return tap.count("range_end") - tap.count("create_request"); }

  Lookup last = must(etcd.directory->create(record(0)));

 private:
  std::mutex mutex_;
  Record announced_;
  std::jthread follower_{[this](const std::stop_token& stop) {
    const auto note = [this](const directory::WorkloadChanges& changes) {
      const std::lock_guard lock(mutex_);
      if (!changes.changed.empty()) announced_ = changes.changed.back();
    };
    tapped->follow_workloads(note, stop);
  }};
};

TEST_F(EtcdWatch, BringsChangesWithoutAScanForEach) {
  for (int change = 0; change < 100; ++change) ASSERT_TRUE(is_announced(swap()));
  fmt::print("{} scans and {} calls\n", scans(), tap.count("POST "));
  EXPECT_LE(scans(), 25);
}

TEST_F(EtcdWatch, BringsARivalOfTheSameVersionAndAnOlderRecord) {
  Record rival = swap();
  ASSERT_TRUE(is_announced(rival));
  rival.primary.id = 5;
  for (const Record& next : {rival, record(0)}) {
    must(etcd.directory->etcd().commit(
        {.then = {directory::txn::put(directory::keys::kWorkloads + "w0", directory::encode_value(next)),
                  directory::txn::put(directory::keys::kChanged, "")}}));
    EXPECT_TRUE(is_announced(next));
  }
}

TEST_F(EtcdWatch, ThatFallsSilentIsReplacedEvenAfterACompaction) {
  tap.swallowed = "/v3/watch";
  const size_t watches = tap.count("/v3/watch");
  swap();
  swap();
  std::ignore =
      etcd.directory->etcd().call("kv/compaction", {{"revision", last.revision}});  // a repeat fails
  EXPECT_TRUE(is_announced(last.record));
  EXPECT_TRUE(eventually([&] { return is_announced(swap()) && tap.count("/v3/watch") > watches; }));
}

}  // namespace
}  // namespace ccr::testing
