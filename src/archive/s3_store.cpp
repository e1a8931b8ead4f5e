// An ObjectStore in S3. Objects are small enough for one PUT each, so there are no multipart uploads.
#include <algorithm>
#include <latch>
#include <pugixml.hpp>
#include <set>

#include "archive/object_store.h"
#include "archive/s3_client.h"
#include "base/hash.h"
#include "base/thread.h"
#include "base/time.h"

namespace ccr::archive {
namespace {

constexpr ptrdiff_t kRacers = 2;
constexpr int kMostRaces = 4;
constexpr Duration kRacingTime = 1s;   // some servers make each loser wait for seconds
constexpr Duration kHeadStart = 30ms;  // for the server to look at the requests' conditions

// A race catches a server only now and then, so no later one may clear it. A process uses one server.
std::atomic<bool> has_let_two_writers_win = false;

tl::unexpected<Error> stops_short() { return fail("the store's listing stops short"); }

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Settings settings, std::string prefix, std::stop_token stop)
      : client_(std::move(settings), std::move(stop)), prefix_(std::move(prefix)) {}

  Result<> create(const std::string& name, ByteView bytes) override {
    if (has_let_two_writers_win) {
      leave_marks();
      return fail(
          "its server has ignored If-None-Match on writes that overlap; mend that, remove each {}, and "
          "restart this",
          kCaughtName);
    }
    return client_.send({.method = "PUT", .key = prefix_ + name, .body = bytes}).map([](const Bytes&) {});
  }

  Result<Bytes> get(const std::string& name) override { return client_.send({"GET", prefix_ + name}); }

  // A page may be empty and yet not the last. It goes on by the server's token, so a server that lists in
  // another order is found out even if each page is sorted. Only an empty page ends it.
  Result<> list(const std::string& folder, const std::string& after, const Visit& visit) override {
    std::string last = after;
    for (std::string token;;) {
      Query query{{"prefix", prefix_ + folder + "/"}};
      if (token.empty() && !last.empty()) query["start-after"] = prefix_ + last;
      const S3Page page = CCR_TRY(read_page(std::move(query), token));
      for (const Listed& object : page.objects) {
        if (object.name <= last)
          return fail("the store does not list its keys in order: {0}{1} follows {0}{2}", prefix_,
                      object.name, last);
        last = object.name;
      }
      if (!std::ranges::all_of(page.objects, visit)) return {};
      token = page.next_token;
      if (page.objects.empty() && token.empty()) return page.is_truncated ? stops_short() : Result<>();
    }
  }

  // Some servers list folder by folder, and so `kv/` before `kv-2/`.
  Result<std::vector<std::string>> folders() override {
    std::set<std::string> names;
    for (std::string token;;) {
      const S3Page page = CCR_TRY(read_page({{"prefix", prefix_}, {"delimiter", "/"}}, token));
      names.insert(page.folders.begin(), page.folders.end());
      token = page.next_token;
      if (!token.empty()) continue;
      if (page.is_truncated) return stops_short();
      return std::vector(names.begin(), names.end());
    }
  }

  Result<> remove(const std::string& name) override {
    return client_.send({"DELETE", prefix_ + name}).map([](const Bytes&) {});
  }

  Result<bool> has_atomic_writes() override {
    // A site that may read only its own archive is denied that.
    const Result<Bytes> mark = client_.send({"GET", parent() + kCaughtName});
    if (mark) return false;
    if (mark.error().code == EAGAIN) return tl::unexpected(mark.error());
    const Time limit = Clock::now() + kRacingTime;
    for (int round = 0; round < kMostRaces && Clock::now() < limit; ++round) {
      const std::string name = fmt::format("probes/{:016x}", random_id());
      Result<int> winners = race_for(name);
      std::ignore = remove(name);  // only `--keep` needs the right to
      if (!winners) return tl::unexpected(Error{winners.error().message, EAGAIN});  // it may be full
      if (*winners <= 1) continue;
      has_let_two_writers_win = true;
      leave_marks();
      return false;
    }
    return true;
  }

 private:
  using Query = std::map<std::string, std::string>;

  std::string parent() const { return prefix_.substr(0, prefix_.rfind('/', prefix_.size() - 2) + 1); }

  // For later processes, and for the archives beside this one. Each later write tries again.
  void leave_marks() {
    for (const std::string& folder : {prefix_, parent()})
      std::ignore =
          client_.send({.method = "PUT", .key = folder + kCaughtName, .body = as_bytes(kCaughtText)});
  }

  Result<S3Page> read_page(Query query, const std::string& token) {
    query["list-type"] = "2";
    if (!token.empty()) query["continuation-token"] = token;
    const Bytes text = CCR_TRY(client_.send({.method = "GET", .query = std::move(query)}));
    S3Page page = CCR_TRY(parse_listing(text, prefix_));
    if (!token.empty() && page.next_token == token) return stops_short();
    return page;
  }

  // Each writer holds back its last byte until all have sent the rest. So the writes overlap, whether the
  // server looks at the condition before it reads the body or after.
  Result<int> race_for(const std::string& name) {
    std::latch begun(kRacers);
    const auto write = [&]() -> Result<bool> {
      bool has_begun = false;
      const auto await_rivals = [&] {
        if (std::exchange(has_begun, true)) return;
        begun.arrive_and_wait();
        std::this_thread::sleep_for(kHeadStart);
      };
      const Result<Bytes> answer = client_.send(
          {.method = "PUT", .key = prefix_ + name, .body = as_bytes(name), .before_last_byte = await_rivals});
      if (!has_begun) begun.count_down();
      if (!answer && answer.error().code != EEXIST) return tl::unexpected(answer.error());
      return answer.has_value();
    };
    std::vector<std::future<Result<bool>>> racers;
    while (std::ssize(racers) < kRacers) {
      Result<std::future<Result<bool>>> racer = start_async(write);
      if (!racer) begun.count_down(kRacers - std::ssize(racers));
      racers.push_back(CCR_TRY(racer));
    }
    int winners = 0;
    for (std::future<Result<bool>>& racer : racers) winners += CCR_TRY(racer.get()) ? 1 : 0;
    return winners;
  }

  S3Client client_;
  const std::string prefix_;
};

}  // namespace

Result<S3Page> parse_listing(ByteView text, const std::string& prefix) {
  pugi::xml_document document;
  const bool is_xml = document.load_buffer(text.data(), text.size());
  const pugi::xml_node listing = document.child("ListBucketResult");
  if (!is_xml || listing.empty()) return fail("the store's listing is malformed; is it an S3 server?");
  const auto name_of = [&](std::string_view key) -> Result<std::string> {
    if (!key.starts_with(prefix)) return fail("the store lists '{}' among the keys under '{}'", key, prefix);
    return std::string(key.substr(prefix.size()));
  };

  S3Page page{.next_token = listing.child_value("NextContinuationToken"),
              .is_truncated = listing.child("IsTruncated").text().as_bool()};
  const auto add_folder_of = [&](const std::string& name) {
    if (const size_t slash = name.find('/'); slash != 0 && slash != std::string::npos)
      page.folders.push_back(name.substr(0, slash));
  };
  for (const pugi::xml_node& object : listing.children("Contents")) {
    std::string name = CCR_TRY(name_of(object.child_value("Key")));
    add_folder_of(name);
    page.objects.push_back(
        {std::move(name), fmt::format("{} {} {}", object.child_value("Size"), object.child_value("ETag"),
                                      object.child_value("LastModified"))});
  }
  for (const pugi::xml_node& folder : listing.children("CommonPrefixes"))
    add_folder_of(CCR_TRY(name_of(folder.child_value("Prefix"))));
  return page;
}

Result<std::shared_ptr<ObjectStore>> open_s3_store(const std::string& place, std::stop_token stop) {
  const std::string bucket = place.substr(0, place.find('/'));
  S3Settings settings = CCR_TRY(S3Settings::from_environment(bucket));
  return std::make_shared<S3Store>(std::move(settings), (place + "/").substr(bucket.size() + 1),
                                   std::move(stop));
}

}  // namespace ccr::archive
