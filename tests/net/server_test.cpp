#include <openssl/ssl.h>
#include <sys/resource.h>

#include <future>

#include "base/shortage.h"
#include "tests/net/raw_peer.h"

namespace ccr::net::test {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

std::unique_ptr<Server> start_welcoming(const Security& security) {
  return Server::start({"127.0.0.1", 0}, security,
                       [](const nlohmann::json& hello, Incoming incoming) {
                         if (hello.at("welcome")) BlockingLink::accept(std::move(incoming));
                       })
      .value();
}

Result<BlockingLink> call(const Security& security, const Server& server) {
  return BlockingLink::dial(security, server.address(), {{"welcome", true}}, kPatience);
}

class ServerTest : public testing::Test {
 protected:
  SecretFile secret;
  Security security = secret.load();
  std::unique_ptr<Server> server = start_welcoming(security);
};

TEST_F(ServerTest, APortInUseIsNamed) {
  EXPECT_THAT(Server::start(server->address(), security, {}).error().message, HasSubstr("already in use"));
}

TEST_F(ServerTest, TheReadOnlySecretOpensOnlyItsOwnDoor) {
  secret.write(".read-only", 7);
  const Security reader = Security::load(secret.path(".read-only"), Access::kReadOnly).value();
  EXPECT_THAT(call(reader, *server).error().message, HasSubstr("that secret is read-only"));
  const auto refusing = [](std::string_view reason) {
    return [reason](const nlohmann::json&, Incoming incoming) { incoming.refuse(reason); };
  };
  server = Server::start({"127.0.0.1", 0}, security, refusing("a member"), refusing("a reader")).value();
  EXPECT_THAT(call(reader, *server).error().message, HasSubstr("a reader"));
  EXPECT_THAT(call(security, *server).error().message, HasSubstr("a member"));

  const Security as_member = Security::load(secret.path(".read-only")).value();
  EXPECT_EQ(call(as_member, *server).error().code, EKEYREJECTED);
  for (const Security& lesser : {reader, as_member}) {
    EXPECT_FALSE(security.accepts(as_bytes("a tombstone"), lesser.sign(as_bytes("a tombstone"))));
    EXPECT_FALSE(call(security, *start_welcoming(lesser)));
  }
}

TEST_F(ServerTest, UsesAesGcmAndAnEphemeralKey) {
  const RawPeer peer(security, server->address());
  EXPECT_STREQ(SSL_get_cipher_name(peer.tls()), "TLS_AES_128_GCM_SHA256");
  EXPECT_EQ(SSL_get_negotiated_group(peer.tls()), NID_X25519);
}

TEST_F(ServerTest, GarbageIsTurnedAway) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const Fd socket = connect_plainly(server->address());
    const Bytes garbage = random_bytes(40'000, seed);
    ::send(socket.get(), garbage.data(), garbage.size(), MSG_NOSIGNAL);
    EXPECT_THAT(read_to_end(socket).error, AnyOf(0, ECONNRESET));
  }
  EXPECT_TRUE(call(security, *server));
}

TEST_F(ServerTest, SilentPeersKeepNobodyOutAndAreDropped) {
  std::vector<Fd> silent(300);
  for (Fd& socket : silent) socket = connect_plainly(server->address());
  EXPECT_TRUE(call(security, *server));
  for (const Fd& socket : silent) ASSERT_EQ(read_to_end(socket).error, 0);
}

TEST_F(ServerTest, NegotiatesTheVersion) {
  const auto offer = [&](VersionRange versions) {
    return RawPeer(security, server->address()).say_hello(encode_hello({versions, {{"welcome", true}}}));
  };
  EXPECT_EQ(offer({1, 999}).version, kSpokenVersions.highest);
  EXPECT_EQ(offer({4, 5}).version, 5);
  EXPECT_EQ(offer({1, 4}).version, 0);
  EXPECT_THAT(offer({1, 4}).reason, HasSubstr("upgrade all that runs ccr 0.4"));
  EXPECT_EQ(offer({998, 999}).version, 0);
  EXPECT_THAT(offer({998, 999}).reason, HasSubstr("no protocol version in common"));
}

TEST_F(ServerTest, SurvivesBadHellos) {
  EXPECT_THAT(RawPeer(security, server->address()).say_hello(as_bytes("GET / HTTP/1.1")).reason,
              HasSubstr("not a hello"));
  EXPECT_EQ(BlockingLink::dial(security, server->address(), {{"other", 1}}, kPatience).error().code,
            ECONNRESET);
  EXPECT_TRUE(call(security, *server));
}

TEST_F(ServerTest, AnOversizedFrameEndsTheLink) {
  Loop loop;
  Reception reception(loop, security);
  RawPeer peer(security, reception.address());
  const Bytes hello = encode_hello({kSpokenVersions, nlohmann::json::object()});
  peer.send_frame(hello.size(), hello);
  peer.send_frame(kMaxFrameSize + 1, {});
  BlockingLink link = BlockingLink::accept(reception.next().incoming);
  EXPECT_THAT(link.receive().error().message, HasSubstr("the limit is 4194304"));
}

TEST_F(ServerTest, ADialerThatOffersNoRecordsKeepsItsFramesInsideTls) {
  Loop loop;
  Reception reception(loop, security);
  RawPeer peer(security, reception.address());
  const Bytes hello = encode_hello({{4, 5}, nlohmann::json::object()});
  peer.send_frame(hello.size(), hello);
  Bytes received;
  const auto on_frame = [&](const Blob& frame) { append(received, frame.view()); };
  Link link = Link::accept(loop, reception.next().incoming, {.on_owned_frame = on_frame});
  const Bytes frame = random_bytes(40'000, 1);
  peer.send_frame(frame.size(), frame);
  run_until(loop, [&] { return received == frame; });
  EXPECT_EQ(decode_answer(peer.read_frame()).value().version, 5);
  for (uint64_t count = 0; count < kRecordsPerKey + 100; ++count) {
    link.send({as_bytes("x")});
    link.flush();
    ASSERT_EQ(as_text(peer.read_frame()), "x");
  }
  EXPECT_FALSE(has_agreed_on_records(peer.tls()));
}

TEST(Acceptor, RestsWhileDescriptorsHaveRunOut) {
  Loop loop;
  Fd listener = resolve({"127.0.0.1", 0}).and_then(listen_on).value();
  const Fd client = connect_plainly(local_address(listener.get()));
  bool accepted = false;
  const Acceptor acceptor(loop, std::move(listener), [&](Fd, const SocketAddress&) { accepted = true; });

  note_shortage(Resource::kDescriptors, "a rehearsal");  // UBSan needs a pipe when it first meets a type
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &none), 0);
  int wake_ups = 0;
  for (const Time end = Clock::now() + 100ms; Clock::now() < end; ++wake_ups) loop.run_once(end);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &usual), 0);

  EXPECT_FALSE(accepted);
  EXPECT_LT(wake_ups, 10);
  run_until(loop, [&] { return accepted; });
}

// The acceptor's end of TLS with a self-signed certificate, and no secret.
Tls with_certificate() {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -60);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  CCR_CHECK(X509_sign(certificate.get(), key.get(), nullptr) > 0);
  Tls tls(SSL_new(context.get()));
  CCR_CHECK(SSL_use_cert_and_key(tls.get(), certificate.get(), key.get(), nullptr, 1) == 1);
  return tls;
}

TEST(Security, ACertificateIsNoSubstituteForTheSecret) {
  const Fd listener = resolve({"127.0.0.1", 0}).and_then(listen_on).value();
  auto dialed = std::async(
      [&] { return BlockingLink::dial(SecretFile().load(), local_address(listener.get()), {}, kPatience); });
  Fd socket;
  Loop idle;
  run_until(idle, [&] { return static_cast<bool>(socket = Fd(::accept(listener.get(), nullptr, nullptr))); });
  const Tls tls = with_certificate();
  SSL_set_fd(tls.get(), socket.get());
  EXPECT_NE(SSL_accept(tls.get()), 1);
  EXPECT_THAT(dialed.get().error().message, HasSubstr("certificate verify failed"));
}

TEST(Security, RefusesAShortOrMissingSecret) {
  const SecretFile secret(1, 15);
  EXPECT_THAT(Security::load(secret.path()).error().message, HasSubstr("too short"));
  EXPECT_EQ(Security::load(secret.path(".absent")).error().code, ENOENT);
}

TEST(Security, AnotherUsersFileIsNoSecret) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root, to give a file away";
  constexpr uid_t kStranger = 54321;
  const SecretFile secret;
  const SecretFile foreign(2);
  const Security security = secret.load();
  const Signature own = security.sign({});
  const Signature forged = foreign.load().sign({});
  for (const std::string suffix : {".next", ".old", ""}) {
    secret.write(suffix, 2);
    ASSERT_EQ(::chown(secret.path(suffix).c_str(), kStranger, 0), 0);
    EXPECT_FALSE(security.accepts({}, forged)) << suffix;

    std::filesystem::remove(secret.path(suffix));
    std::filesystem::create_symlink(foreign.path(), secret.path(suffix));
    ASSERT_EQ(::lchown(secret.path(suffix).c_str(), kStranger, 0), 0);
    EXPECT_FALSE(security.accepts({}, forged)) << suffix;
    EXPECT_TRUE(security.accepts({}, own)) << suffix;
  }
}

TEST(Security, ALinkEndsOnceNoFileHasTheSecretThatOpenedIt) {
  const SecretFile secret;
  secret.write(".old", 2);
  const Security security = secret.load();
  Loop loop;
  Reception reception(loop, security);
  const auto open = [&](const Security& dialer) {
    auto dialed = std::async([&] { return BlockingLink::dial(dialer, reception.address(), {}, kPatience); });
    BlockingLink accepted = BlockingLink::accept(reception.next().incoming, kPatience);
    return std::pair(dialed.get().value(), std::move(accepted));
  };
  const auto is_heard = [](auto& ends) {
    return ends.first.send({as_bytes("word")}) && ends.second.receive();
  };
  const Security other = SecretFile(2).load();
  auto lasting = open(security), speaking = open(other), listening = open(other);
  const auto follow = security.file_follower();
  follow();
  secret.write(".old", 2, 0);  // it may be amid a write
  follow();
  EXPECT_TRUE(is_heard(speaking));

  secret.write(".read-only", 7, 0);  // a bad one of these spares nobody
  std::filesystem::remove(secret.path(".old"));
  follow();
  EXPECT_FALSE(is_heard(speaking));
  EXPECT_FALSE(listening.second.send({as_bytes("news")}));
  EXPECT_TRUE(is_heard(lasting));
}

TEST(Security, TheSecretChangesWithEveryMachineReachableThroughout) {
  const std::array<SecretFile, 2> files = {SecretFile(1), SecretFile(1)};
  const std::array<Security, 2> machines = {files[0].load(), files[1].load()};
  const std::array servers = {start_welcoming(machines[0]), start_welcoming(machines[1])};
  const std::vector<std::function<void(const SecretFile&)>> steps = {
      [](const SecretFile& file) { file.write(".next", 2); },
      [](const SecretFile& file) {
        std::filesystem::create_hard_link(file.path(), file.path(".old"));
        std::filesystem::rename(file.path(".next"), file.path());
      },
      [](const SecretFile& file) { std::filesystem::remove(file.path(".old")); }};
  for (const auto& step : steps) {
    for (const SecretFile& file : files) {
      step(file);
      EXPECT_TRUE(call(machines[0], *servers[1]));
      EXPECT_TRUE(call(machines[1], *servers[0]));
    }
  }
  EXPECT_THAT(call(SecretFile(1).load(), *servers[0]).error().message, HasSubstr("wrong secret"));
  EXPECT_TRUE(call(SecretFile(2).load(), *servers[0]));
}

}  // namespace
}  // namespace ccr::net::test
