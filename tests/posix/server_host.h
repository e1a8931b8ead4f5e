// Hosts the server of program/ as a guest.
#pragma once

#include "tests/guest/test_host.h"

namespace ccr::testing {

inline constexpr char kServer[] = "ccr-posix-server";
inline constexpr uint16_t kServersPort = 7000;  // also the workload's, unless the options name one

// The guest from within a program that ccr-c++ linked.
struct GuestFile {
  explicit GuestFile(const std::string& program);
  TestOptions chosen_in(TestOptions options) const;

  Fd file;
};

class ServerHost : GuestFile, public TestHost {
 public:
  explicit ServerHost(const TestOptions& options = {kServer})
      : GuestFile(options.program), TestHost(chosen_in(options)) {
    give_credit(kClient, kGiB);
  }

  void give_credit(ConnectionId client, uint32_t bytes) {
    push(EventKind::kCredit, client, as_text(data_of(bytes)));
  }
  std::string query(EventKind kind, std::string_view data);  // an operator's

  // The case's notes. Wherever it lingers, the images are compared and the guest fails over.
  std::string play(const std::string& name, ConnectionId client = kClient);
  std::string await_notes(ConnectionId client);
  void fail_over_at_rest();
  std::vector<std::string> refusals();  // since the last call. An overdue request is none
};

}  // namespace ccr::testing
