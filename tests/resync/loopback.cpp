#include "tests/resync/loopback.h"

#include "base/hash.h"
#include "tests/image/toy_guest.h"

namespace ccr::resync {
namespace {

using image::must;

Path make_secret_file() {
  Path path = std::filesystem::temp_directory_path() / fmt::format("ccr-secret-{:x}", random_id());
  must(replace_file(path, as_bytes(fmt::format("{:016x}{:016x}", random_id(), random_id()))));
  return path;
}

}  // namespace

Loopback::Loopback(Serve serve)
    : secret_file_(make_secret_file()),
      remove_secret_file_(&secret_file_, [](const Path* path) { std::filesystem::remove(*path); }),
      security_(must(net::Security::load(secret_file_))),
      serve_(std::move(serve)) {
  server_ = must(net::Server::start({"127.0.0.1", 0}, security_, [this](const auto&, net::Incoming incoming) {
    threads_.emplace_back(
        [this, link = net::BlockingLink::accept(std::move(incoming))]() mutable { serve_(link); });
  }));
}

Result<net::BlockingLink> Loopback::dial() const {
  return net::BlockingLink::dial(security_, server_->address(), nlohmann::json::object(), 10s);
}

}  // namespace ccr::resync
