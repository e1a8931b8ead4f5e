// What a new connection to etcd needs besides etcd: its authorities, and its address.
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "directory/authorities.h"
#include "net/resolver.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

TEST(EtcdAuthorities, AreParsedOnceAndFollowTheirFile) {
  const TestEtcd etcd(true);
  const Folder elsewhere;
  directory::Config config = etcd.config;
  config.ca_file = make_certificate(elsewhere.path);
  const auto client = must(directory::Directory::open(config));
  EXPECT_THAT(error_of(client->list()), HasSubstr("certificate"));

  std::filesystem::copy(etcd.config.ca_file, config.ca_file,
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(error_of(client->list()), "");

  const auto store_of_a_connection = [&] {
    const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    EXPECT_TRUE(directory::trust_authorities(context.get(), config.ca_file, ""));
    return std::pair(SSL_CTX_get_cert_store(context.get()), context);
  };
  const auto first = store_of_a_connection();
  EXPECT_EQ(store_of_a_connection().first, first.first);
}

TEST(EtcdNames, AreResolvedAheadOfTheNextConnection) {
  const TestEtcd etcd;
  const std::string& numeric = etcd.config.endpoints[0];
  const std::string place = "localhost" + numeric.substr(numeric.rfind(':'));
  const net::Address address = must(net::Address::parse(place));
  ASSERT_TRUE(eventually([&] { return !net::last_answers(address).empty(); }));
  EXPECT_THAT(net::last_answers(address), Contains("127.0.0.1"));
  EXPECT_EQ(error_of(must(directory::Directory::open({{place}}))->list()), "");
}

}  // namespace
}  // namespace ccr::testing
