// Three real etcd members, set up as `ccr up` does, in a temporary folder on free loopback ports.
#pragma once

#include <functional>

#include "cli/local_cluster.h"
#include "directory/directory.h"
#include "tests/base/results.h"

namespace ccr::testing {

bool eventually(const std::function<bool()>& condition);  // gives up after a minute

class Folder {
 public:
  Folder();
  Folder(const Folder&) = delete;
  ~Folder() { std::filesystem::remove_all(path); }
  Path write(const std::string& name, std::string_view text) const;

  Path path;
};

// Consecutive loopback ports, below those of outgoing connections. No other test takes them while this lasts,
// even those that nothing listens on.
class FreePorts {
 public:
  FreePorts();

  uint16_t first = 0;

 private:
  Fd claim_;
};

Path make_certificate(const Path& folder);  // self-signed, for 127.0.0.1, with key.pem beside it

class TestEtcd {
 public:
  explicit TestEtcd(bool with_tls = false);
  ~TestEtcd() { stop(); }

  size_t leader() const;
  void signal(size_t member, int number) const { members_.at(member).signal(number); }
  void stop();
  void restart();
  Path back_up() const;
  void restore(const Path& backup);
  void restart_empty(const std::vector<std::string>& flags = {});
  // Restarts it as a cluster of its own: empty, or by force with its data and the old cluster's id.
  void make_stray(size_t member, bool keeps_data);
  std::unique_ptr<directory::Directory> member_alone(size_t member) const;

  Folder folder;
  directory::Config config;
  std::shared_ptr<directory::Directory> directory;

 private:
  void make_certificates();
  void start(const std::vector<std::string>& flags = {});
  void await_member(size_t member) const;

  FreePorts ports_;
  cli::Layout layout_;
  std::vector<cli::Process> members_;
};

}  // namespace ccr::testing
