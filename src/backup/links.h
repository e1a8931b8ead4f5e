// The links on which a backup leaves a witness's host, and reaches a new primary's. The calls block.
//
// Each has the hello {"purpose": PURPOSE, "to": 0}.
//   To take one, the command sends {"copy", "boot", "floor"}. The host sends the file, and then kDone.
//     An archiver may add "as_stored", for the witness's image without its log.
//   To seed a workload, it sends {"admission", "cancel_timer", "force"} and the program, and after kDone the
//     image, as a witness does in a restore. The host says kDone again once it has made the record.
#pragma once

#include "backup/file.h"
#include "net/blocking_link.h"

namespace ccr::backup {

inline constexpr std::string_view kTakePurpose = "backup";
inline constexpr std::string_view kSeedPurpose = "create-from";
inline constexpr Duration kSilenceLimit = 60s;  // of a command, which may be waiting for a pipe

// Whatever the host says is a frame that starts with one of these.
enum class Reply : uint8_t {
  kBytes = 1,  // the file's next
  kProgress,   // one byte: the percentage done
  kDone,
  kFailed,   // why
  kWarning,  // what "force" has passed over
};

Result<> send_reply(net::BlockingLink& link, Reply kind, ByteView body = {});
void send_outcome(net::BlockingLink& link, const Result<>& outcome);  // if the link still works

struct Received {
  Reply kind;
  ByteView body;  // lasts until the link's next receive
};
Result<Received> receive_reply(net::BlockingLink& link);  // kFailed comes as an error

Result<net::BlockingLink> dial(const net::Security& security, const std::string& address,
                               std::string_view purpose);
// The file that a host sends. `watch` first sees each piece of it, and each word of progress.
Source receive_file(net::BlockingLink& link, std::function<Result<>(const Received&)> watch = {});

}  // namespace ccr::backup
