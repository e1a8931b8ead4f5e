// One subcommand of `ccr`: its flags, and what it does with them.
#pragma once

#include <memory>

#include "cli/cluster.h"

namespace CLI {
class App;
}

namespace ccr::cli {

class Command {
 public:
  virtual ~Command() = default;
  // Adds the subcommand, with flags that store into this object.
  virtual CLI::App* declare(CLI::App& parent) = 0;
  virtual Result<> check_usage(const Common& /*common*/) const { return {}; }  // what flags alone cannot say
  virtual Result<> prepare() { return {}; }  // before the process has a second thread
  virtual Result<> run(const Common& common) = 0;

  virtual bool joins_cluster() const { return true; }  // if not, the environment's cluster is not its own
  virtual bool takes_program() const { return false; }
  // Whether the keys at the top of --config fill its own flags. A default must not count as a change.
  virtual bool takes_shared_keys() const { return true; }
  virtual int exit_code() const { return 0; }  // after run() has succeeded
};

class ClusterCommand : public Command {
 public:
  Result<> run(const Common& common) override { return run_on(CCR_TRY(Cluster::open(common))); }

 private:
  virtual Result<> run_on(const Cluster& cluster) = 0;
};

// `examples` are indented lines for the end of its help.
CLI::App* add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::string& examples);

std::unique_ptr<Command> up_command();
std::unique_ptr<Command> host_command();
std::unique_ptr<Command> gateway_command();
std::unique_ptr<Command> create_command();
std::unique_ptr<Command> apply_command();
std::unique_ptr<Command> set_command();
std::unique_ptr<Command> upgrade_command();
std::unique_ptr<Command> resize_command();
std::unique_ptr<Command> delete_command();
std::unique_ptr<Command> status_command();
std::unique_ptr<Command> events_command();
std::unique_ptr<Command> logs_command();
std::unique_ptr<Command> signal_command();
std::unique_ptr<Command> cp_command();
std::unique_ptr<Command> faults_command();
std::unique_ptr<Command> verify_command();
std::unique_ptr<Command> switchover_command();
std::unique_ptr<Command> backup_command();
std::unique_ptr<Command> archive_command();
std::unique_ptr<Command> replies_command();
std::unique_ptr<Command> drain_command();
std::unique_ptr<Command> rebalance_command();
std::unique_ptr<Command> recover_command();
std::unique_ptr<Command> doctor_command();

}  // namespace ccr::cli
