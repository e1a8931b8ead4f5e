#include "tests/posix/server_host.h"

#include <gmock/gmock.h>

namespace ccr::testing {
namespace {

constexpr std::string_view kWaiting = "waiting\n", kDone = "done\n";

}  // namespace

GuestFile::GuestFile(const std::string& program) : file(::memfd_create("guest", MFD_CLOEXEC)) {
  const Bytes whole = must(read_file(program_path(program), kGiB));
  must(write_at(file.get(), must(channel::find_guest(whole)), 0));
}

TestOptions GuestFile::chosen_in(TestOptions options) const {
  if (options.port == 0) options.port = kServersPort;
  options.arguments[0] = program_path(options.program);
  options.program = fmt::format("/proc/{}/fd/{}", ::getpid(), file.get());
  return options;
}

std::string ServerHost::play(const std::string& name, ConnectionId client) {
  push(EventKind::kData, client, name + "\n");
  return await_notes(client);
}

std::string ServerHost::await_notes(ConnectionId client) {
  for (std::string& text = received[client];; push(EventKind::kData, client, "\n")) {
    run_until([&] { return text == kWaiting || text.ends_with(kDone) || text.ends_with("<closed>"); });
    const std::string reply = std::exchange(text, {});
    if (reply != kWaiting) return reply.substr(0, reply.rfind(kDone));
    fail_over_at_rest();
  }
}

std::string ServerHost::query(EventKind kind, std::string_view data) {
  push(kind, kNoConnection, data);
  settle();
  return std::exchange(received[kNoConnection], {});
}

void ServerHost::fail_over_at_rest() {
  settle();
  guest().set_pacing({.paused = true});
  close_epoch();
  EXPECT_THAT(differences(), ::testing::IsEmpty());
  fail_over();
}

std::vector<std::string> ServerHost::refusals() {
  std::vector<std::string> texts;
  for (const channel::Refusal& refusal : guest().take_refusals()) {
    if (refusal.reason != channel::Refusal::Reason::kRequestOverdue) texts.push_back(describe(refusal));
  }
  return texts;
}

}  // namespace ccr::testing
