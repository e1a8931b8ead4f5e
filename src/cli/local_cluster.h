// What `ccr up` runs, and its cluster.json. The main thread calls.
#pragma once

#include <map>

#include "base/json.h"
#include "cli/process.h"

namespace ccr::cli {

struct LocalNode {
  std::string name;
  std::string kind;  // etcd, host, gateway or notary
  int pid = 0;
  std::vector<std::string> argv;
};

// The contents of cluster.json.
struct Manifest {
  std::string etcd;
  std::string secret_file;
  uint16_t port = 0;
  std::vector<LocalNode> processes;
};

struct Layout {
  Path folder;  // these four are absolute
  Path secret_file;
  Path ccr;
  Path etcd;
  uint16_t port = 0;
  size_t hosts = 0;
  bool metrics = false;
  std::string client_device;  // or empty

  size_t notaries() const;       // hosts with no other role, to reach five
  Result<> check_ports() const;  // that all are free
  std::vector<std::string> etcd_endpoints() const;
  Manifest manifest() const;
};

Result<Manifest> read_manifest(const Path& folder);

class LocalCluster {
 public:
  explicit LocalCluster(const Layout& layout) : folder_(layout.folder), manifest_(layout.manifest()) {}
  ~LocalCluster();  // stops every process, restarted ones too

  Result<> start(std::string_view kind);
  Result<> check_running() const;  // the error quotes the log of one that has ended
  // Notices processes that someone has started again, and keeps cluster.json current.
  Result<> follow_restarts();

 private:
  Path log_of(const LocalNode& node) const;
  bool is_running(const LocalNode& node) const;
  void adopt_recorded();
  bool adopt_unrecorded();
  Result<> save() const;

  Path folder_;
  Manifest manifest_;
  std::map<std::string, Process> processes_;  // by name
};

}  // namespace ccr::cli
