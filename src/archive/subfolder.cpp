// An archive within an archive.
#include "archive/archive.h"

namespace ccr::archive {
namespace {

class Subfolder final : public ObjectStore {
 public:
  Subfolder(std::shared_ptr<ObjectStore> store, const std::string& folder)
      : store_(std::move(store)), prefix_(folder + "/") {}

  Result<> create(const std::string& name, ByteView bytes) override {
    return store_->create(prefix_ + name, bytes);
  }
  Result<Bytes> get(const std::string& name) override { return store_->get(prefix_ + name); }
  Result<> list(const std::string& folder, const std::string& after, const Visit& visit) override {
    return store_->list(prefix_ + folder, after.empty() ? "" : prefix_ + after, [&](const Listed& object) {
      return visit({object.name.substr(prefix_.size()), object.stamp});
    });
  }
  Result<std::vector<std::string>> folders() override { return fail("{} holds only one archive", prefix_); }
  Result<> remove(const std::string& name) override { return store_->remove(prefix_ + name); }
  Result<bool> has_atomic_writes() override { return store_->has_atomic_writes(); }

 private:
  const std::shared_ptr<ObjectStore> store_;
  const std::string prefix_;
};

}  // namespace

Archive Archive::stretch_before(Number run) const {
  const std::string folder = stretch_name(run);
  return {std::make_shared<Subfolder>(store_, folder), url_ + "/" + folder, key_, stop_};
}

}  // namespace ccr::archive
