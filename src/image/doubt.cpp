#include "image/doubt.h"

namespace ccr::image {

Result<> Doubt::on_failed_check(protocol::Index index, const Error& failure) {
  if (index <= cleared_) return {};
  if (!can_appeal()) return tl::unexpected(failure);
  const std::scoped_lock lock(mutex_);
  failure_ = failure;
  failed_ = std::max(failed_.load(), index);
  return tl::unexpected(Error{failure.message, kInDoubt, failure.kind});
}

Result<> Doubt::pass_over(protocol::Index index, const Error& failure) {
  Result<> judged = on_failed_check(index, failure);
  return judged || judged.error().code == kInDoubt ? Result<>() : judged;
}

Error Doubt::failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

}  // namespace ccr::image
