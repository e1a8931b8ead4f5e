#include "base/peer_errors.h"

namespace ccr {
namespace {

// A damaged copy's message may end in that of a failed check.
Error::Kind kind_of(std::string_view message) {
  using enum Error::Kind;
  if (message.starts_with(wording::kDamagedCopy)) return kDamagedCopy;
  if (message.starts_with(wording::kUnknownRequest)) return kUnknownRequest;
  if (message.ends_with(wording::kFailedCheck)) return kFailedCheck;
  if (message.ends_with(wording::kNoSuchCopy)) return kNoSuchCopy;
  if (message.ends_with(wording::kWindowIsBusy)) return kWindowIsBusy;
  if (message.ends_with(wording::kSuccessionUnderWay)) return kSuccessionUnderWay;
  if (message.ends_with(wording::kSharesADisk)) return kSharesADisk;
  return kOther;
}

}  // namespace

Error error_from_peer(std::string message, int code) {
  const Error::Kind kind = kind_of(message);
  return {std::move(message), code, kind};
}

}  // namespace ccr
