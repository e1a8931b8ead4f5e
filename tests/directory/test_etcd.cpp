#include "tests/directory/test_etcd.h"

#include <csignal>
#include <thread>

#include "base/hash.h"
#include "cli/blueprint.h"
#include "directory/etcd.h"

namespace ccr::testing {

bool eventually(const std::function<bool()>& condition) {
  for (const Time limit = Clock::now() + 1min; Clock::now() < limit; std::this_thread::sleep_for(10ms)) {
    if (condition()) return true;
  }
  return false;
}

Folder::Folder() : path(std::filesystem::temp_directory_path() / fmt::format("ccr-test-{:x}", random_id())) {
  must(make_private_directory(path));
}

Path Folder::write(const std::string& name, std::string_view text) const {
  must(replace_file(path / name, as_bytes(text)));
  return path / name;
}

TestEtcd::TestEtcd(bool with_tls) : layout_{.folder = folder.path, .etcd = must(cli::find_program("etcd"))} {
  do {
    layout_.port = static_cast<uint16_t>(10000 + random_id() % 20000);  // below those of outgoing connections
  } while (!layout_.check_ports());
  config.endpoints = layout_.etcd_endpoints();
  if (with_tls) make_certificates();
  directory = must(directory::Directory::open(config));
  start();
}

// One self-signed certificate serves as authority, server and client.
void TestEtcd::make_certificates() {
  config.ca_file = config.cert_file = folder.path / "cert.pem";
  config.key_file = folder.path / "key.pem";
  for (std::string& endpoint : config.endpoints) endpoint.replace(0, 4, "https");
  must(cli::Process::spawn(
           {must(cli::find_program("openssl")), "req", "-x509", "-newkey", "ec", "-pkeyopt",
            "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=test", "-addext",
            "subjectAltName=IP:127.0.0.1", "-keyout", config.key_file, "-out", config.cert_file},
           folder.path / "openssl.log"))
      .has_ended(Clock::now() + 1min);
}

void TestEtcd::start() {
  for (cli::LocalNode& node : layout_.manifest().processes) {
    if (node.kind != "etcd") continue;
    std::ranges::replace(node.argv, layout_.etcd_endpoints()[members_.size()],
                         config.endpoints[members_.size()]);
    if (!config.ca_file.empty()) {
      node.argv.insert(node.argv.end(), {"--client-cert-auth", "--trusted-ca-file", config.ca_file,
                                         "--cert-file", config.cert_file, "--key-file", config.key_file});
    }
    members_.push_back(must(cli::Process::spawn(node.argv, folder.path / "etcd.log")));
  }
  for (const std::string& endpoint : config.endpoints) {
    directory::Config one = config;
    one.endpoints = {endpoint};
    const auto member = must(directory::Directory::open(one));
    CCR_CHECK(eventually([&] { return member->list().has_value(); }));
  }
}

size_t TestEtcd::leader() const {
  for (size_t member = 0;; member = (member + 1) % members_.size()) {
    const auto etcd = must(directory::Etcd::open({{config.endpoints[member]}}));
    Json status = must(etcd->call("maintenance/status", Json::object()));
    if (status["leader"] == status["header"]["member_id"]) return member;
  }
}

void TestEtcd::stop() {
  for (const cli::Process& member : members_) member.signal(SIGKILL);
  for (const cli::Process& member : members_) member.has_ended(Clock::now() + 1min);
  members_.clear();
}

void TestEtcd::restart_empty() {
  stop();
  for (const char* name : {"etcd1", "etcd2", "etcd3"}) std::filesystem::remove_all(folder.path / name);
  start();
}

}  // namespace ccr::testing
