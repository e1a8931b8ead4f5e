#include "directory/watch.h"

namespace ccr::directory {

Watch::Watch(const Etcd& etcd, size_t member, const std::vector<std::string>& prefixes,
             int64_t after_revision)
    : member_(member), session_(etcd.config()) {
  for (const std::string& prefix : prefixes)
    session_.post(etcd.url(member, "watch"), txn::watch_request(prefix, after_revision).dump(), 0);
}

Result<std::vector<KeyChange>> Watch::wait(Time deadline) {
  std::vector<KeyChange> changes;
  do {
    if (session_.poll(deadline)) return fail("etcd has closed the watch");
    for (const std::string& line : session_.take_lines())
      std::ranges::move(CCR_TRY(txn::decode_changes(line)), std::back_inserter(changes));
  } while (changes.empty() && Clock::now() < deadline);
  return changes;
}

}  // namespace ccr::directory
