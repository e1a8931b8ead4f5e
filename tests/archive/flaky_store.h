// An object store in memory, whose requests fail before or after they have taken effect.
#pragma once

#include <map>
#include <mutex>

#include "archive/object_store.h"

namespace ccr::archive {

class FlakyStore final : public ObjectStore {
 public:
  Result<> create(const std::string& name, ByteView bytes) override {
    CCR_TRY(pass());
    const bool was_free = !has(name);
    meanwhile();
    if (!was_free || (is_atomic && has(name))) return tl::unexpected(Error{"it exists", EEXIST});
    {
      const std::scoped_lock lock(mutex_);
      objects[name] = {bytes.begin(), bytes.end()};
    }
    return pass();
  }
  Result<Bytes> get(const std::string& name) override {
    CCR_TRY(pass());
    const std::scoped_lock lock(mutex_);
    const auto found = objects.find(name);
    if (found == objects.end()) return tl::unexpected(Error{"it is absent", ENOENT});
    return found->second;
  }
  Result<> list(const std::string& folder, const std::string& after, const Visit& visit) override {
    meanwhile();
    CCR_TRY(pass());
    const std::scoped_lock lock(mutex_);
    for (auto one = objects.upper_bound(std::max(after, folder + "/")); one != objects.end(); ++one) {
      if (!one->first.starts_with(folder + "/") || !visit({one->first, ""})) break;
    }
    return {};
  }
  Result<std::vector<std::string>> folders() override { return fail("it holds one archive"); }
  Result<> remove(const std::string& name) override {
    CCR_TRY(pass());
    const std::scoped_lock lock(mutex_);
    objects.erase(name);
    return {};
  }
  Result<bool> has_atomic_writes() override { return true; }  // by luck, if it has not

  std::map<std::string, Bytes> objects;
  bool is_atomic = true;
  std::atomic<int> fails_in = 0;            // so many requests and answers
  std::function<void()> meanwhile = [] {};  // what others do as a write or listing is under way

 private:
  bool has(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    return objects.contains(name);
  }
  Result<> pass() {
    if (fails_in.fetch_sub(1) == 1) return tl::unexpected(Error{"the store is away", EAGAIN});
    return {};
  }

  std::mutex mutex_;
};

}  // namespace ccr::archive
