// A notary on loopback, as a host runs it.
#pragma once

#include "notary/service.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {

inline net::Security secret_in(const Folder& folder, const std::string& text = "the secret of this test") {
  const Path file = folder.write(text, text);
  std::filesystem::permissions(file, std::filesystem::perms::owner_read);
  return must(net::Security::load(file));
}

struct RunningNotary {
  RunningNotary(const Path& file, const std::string& name, uint16_t port, const net::Security& security)
      : service(file, name, fmt::format("127.0.0.1:{}", port)),
        server(must(net::Server::start(
            {"127.0.0.1", port}, security, [this](const nlohmann::json& hello, net::Incoming incoming) {
              ++links;
              service.accept(std::move(incoming), hello.contains(notary::kWantsHousing));
            }))) {
    service.await_first_save(1min);
  }

  std::atomic<int> links = 0;
  notary::Service service;
  std::unique_ptr<net::Server> server;
};

}  // namespace ccr::testing
