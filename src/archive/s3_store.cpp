// An ObjectStore in S3. Objects are small enough for one PUT each, so there are no multipart uploads.
#include <algorithm>
#include <pugixml.hpp>

#include "archive/object_store.h"
#include "archive/s3_client.h"

namespace ccr::archive {
namespace {

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Settings settings, std::string prefix, std::stop_token stop)
      : client_(std::move(settings), std::move(stop)), prefix_(std::move(prefix)) {}

  Result<> create(const std::string& name, ByteView bytes) override {
    return client_.send({.method = "PUT", .key = prefix_ + name, .body = bytes}).map([](const Bytes&) {});
  }

  Result<Bytes> get(const std::string& name) override { return client_.send({"GET", prefix_ + name}); }

  // A page may be empty and yet not the last.
  Result<std::vector<Listed>> list(const std::string& folder, const std::string& after) override {
    S3Request request{
        .method = "GET",
        .query = {{"list-type", "2"}, {"prefix", prefix_ + folder + (folder.empty() ? "" : "/")}}};
    if (!after.empty()) request.query["start-after"] = prefix_ + after;
    while (true) {
      const Bytes text = CCR_TRY(client_.send(request));
      S3Page page = CCR_TRY(parse_listing(text, prefix_, after));
      if (!page.objects.empty() || page.next_token.empty()) return std::move(page.objects);
      request.query["continuation-token"] = page.next_token;
    }
  }

  Result<> remove(const std::string& name) override {
    return client_.send({"DELETE", prefix_ + name}).map([](const Bytes&) {});
  }

 private:
  S3Client client_;
  const std::string prefix_;
};

}  // namespace

Result<S3Page> parse_listing(ByteView text, const std::string& prefix, const std::string& after) {
  pugi::xml_document document;
  const bool is_xml = document.load_buffer(text.data(), text.size());
  const pugi::xml_node page = document.child("ListBucketResult");
  if (!is_xml || page.empty()) return fail("the store's listing is malformed; is it an S3 server?");

  std::vector<Listed> objects;
  for (const pugi::xml_node& object : page.children("Contents")) {
    const std::string_view key = object.child_value("Key");
    if (!key.starts_with(prefix) ||
        key.substr(prefix.size()) <= (objects.empty() ? after : objects.back().name))
      return fail("the store does not list its keys in order");
    objects.push_back({std::string(key.substr(prefix.size())),
                       fmt::format("{} {} {}", object.child_value("Size"), object.child_value("ETag"),
                                   object.child_value("LastModified"))});
  }
  const std::string next_token = page.child_value("NextContinuationToken");
  if (objects.empty() && next_token.empty() && page.child("IsTruncated").text().as_bool())
    return fail("the store's listing stops short");
  return S3Page{std::move(objects), next_token};
}

Result<std::shared_ptr<ObjectStore>> open_s3_store(const std::string& place, std::stop_token stop) {
  const std::string bucket = place.substr(0, place.find('/'));
  S3Settings settings = CCR_TRY(S3Settings::from_environment(bucket));
  return std::make_shared<S3Store>(std::move(settings), (place + "/").substr(bucket.size() + 1),
                                   std::move(stop));
}

}  // namespace ccr::archive
