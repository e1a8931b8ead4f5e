// A workload as a user describes it, by flags or in a fleet's file, checked and ready to create.
#pragma once

#include <map>

#include "base/file.h"
#include "cli/cluster.h"
#include "cli/start_bundle.h"

namespace CLI {
class App;
}

namespace ccr::cli {

struct Blueprint {
  protocol::Spec spec;  // without its id, and what depends on the primary's host
  Blob program;
  Blob files{};  // a channel bundle, if there are any
  // If set, it is told once a create has failed, and has served nobody.
  std::function<void()> on_undone{};
  // If set, it has the host create the workload from a state that exists already.
  std::function<Result<>(const Cluster&, const control::Admission&, ByteView program)> admit{};
  uint64_t usable_features = 0;  // it will need those that its first primary's CPU has
  uint64_t waived_features = 0;

  std::string files_hash() const;        // or empty
  std::string users_files_hash() const;  // the same, of `--file` and `--env` alone
  // What its files' note is to say, if it starts from a state whose note says `before`.
  std::string files_hash_after(const std::string& before) const;
  void waive(uint64_t cpu_features) {
    spec.cpu_features &= ~cpu_features;
    usable_features &= ~cpu_features;
    waived_features |= cpu_features;
  }
};

// The flags of `ccr create` that describe the workload, its name and program aside.
void declare_workload_flags(CLI::App& app, protocol::Spec& spec);

Result<uint64_t> parse_nanoseconds(const std::string& text, Duration lowest, Duration highest);
Result<> check_settings(const protocol::Spec& spec);
// Only for a command that names hosts, since a record of 0.5.0 may name one twice.
Result<> check_named_hosts(const protocol::Spec& spec);
void warn_if_it_cannot_save(const Blueprint& blueprint);

// Reads each program once, however many workloads run it.
class BlueprintMaker {
 public:
  // `command` is the program and its arguments.
  Result<Blueprint> make(protocol::Spec spec, std::vector<std::string> command,
                         const StartInputs& inputs = {});

 private:
  struct Program {
    Blob guest;
    std::string hash;
    uint64_t usable_features = 0;
  };
  std::map<Path, Program> programs_;
};

// As a shell would, and then beside `ccr` itself and in the current folder.
Result<Path> find_program(const std::string& name);
Path own_executable();

}  // namespace ccr::cli
