#include "archive/uploads.h"

#include "base/thread.h"

namespace ccr::archive {

Uploads::~Uploads() {
  running_.clear();
  for (size_t index = 0; !is_kept_ && index < count_; ++index) {
    if (!archive_.store().remove(name_of_(index))) break;  // pruning gets the rest
  }
}

Result<> Uploads::add(std::function<Bytes()> make_payload) {
  CCR_TRY(await(most_at_once_ - 1));
  auto upload = [this, name = name_of_(count_++), make = std::move(make_payload)]() mutable {
    const Bytes payload = std::exchange(make, {})();
    return archive_.write(name, payload);
  };
  running_.push_back(CCR_TRY(start_async(std::move(upload))));
  return {};
}

Result<std::vector<Digest>> Uploads::finish() {
  CCR_TRY(await(0));
  return digests_;
}

Result<> Uploads::await(size_t most_left) {
  for (; running_.size() > most_left; running_.pop_front())
    digests_.push_back(CCR_TRY(running_.front().get()));
  return {};
}

}  // namespace ccr::archive
