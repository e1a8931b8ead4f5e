#include "guests/fix/route.h"

namespace ccr::fix {
namespace {

struct Reversal {
  Tag from;
  std::string_view to;
};

constexpr Reversal kReversals[] = {
    {57, "50="},   {50, "57="},    // SenderSubID and TargetSubID
    {143, "142="}, {142, "143="},  // SenderLocationID and TargetLocationID
    {128, "115="}, {115, "128="},  // OnBehalfOfCompID and DeliverToCompID
    {129, "116="}, {116, "129="},  // their SubIDs
    {145, "144="}, {144, "145="},  // their LocationIDs
};

}  // namespace

Route Route::back_from(const Message& message) {
  Route route;
  if (route.fill(message)) route.size_ = 0;
  return route;
}

std::optional<Tag> Route::overflow(const Message& message) {
  Route route;
  return route.fill(message);
}

std::optional<Tag> Route::fill(const Message& message) {
  bool has_any = false;
#pragma GCC unroll 16
  for (const Reversal& reversal : kReversals) has_any |= message.has(reversal.from);
  if (!has_any) return std::nullopt;
  for (const auto& [from, to] : kReversals) {
    if (!message.has(from)) continue;
    const std::string_view value = message.text(from);
    if (size_ + to.size() + value.size() + 1 > kMaxBytes) return from;
    size_ += to.copy(&bytes_[size_], to.size());
    size_ += value.copy(&bytes_[size_], value.size());
    bytes_[size_++] = kSoh;
  }
  return std::nullopt;
}

}  // namespace ccr::fix
