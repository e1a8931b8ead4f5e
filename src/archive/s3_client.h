// Signed requests to one S3 bucket, over kept-alive connections. Any thread may call, and the calls block.
#pragma once

#include <map>
#include <mutex>
#include <stop_token>

#include "archive/object_store.h"

namespace ccr::archive {

struct S3Settings {
  static Result<S3Settings> from_environment(const std::string& bucket);

  std::string bucket_url;
  std::string region;
  std::string key_id;
  std::string secret;
  std::string session_token;
  std::string ca_bundle;
};

struct S3Request {
  std::string method;
  std::string key{};
  std::map<std::string, std::string> query{};
  ByteView body{};                           // of a PUT, which never replaces an object
  std::function<void()> before_last_byte{};  // of that, in each try that gets so far; it may block
};

struct S3Page {
  std::vector<Listed> objects{};  // these two are named without the prefix
  std::vector<std::string> folders{};
  std::string next_token;
  bool is_truncated = false;
};

// Takes any bytes. Fails unless all keys have that prefix.
Result<S3Page> parse_listing(ByteView text, const std::string& prefix);

class S3Client {
 public:
  S3Client(S3Settings settings, std::stop_token stop);

  // The answer's body. An error's code is ENOENT for no such key, EEXIST for a PUT that came second, and
  // EAGAIN if a few tries got no answer, or none but the server's own failures.
  Result<Bytes> send(const S3Request& request);

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;  // a CURL, which keeps its connection

  Result<Bytes> send_once(void* handle, const S3Request& request);

  const S3Settings settings_;
  std::stop_token stop_;
  std::mutex mutex_;
  std::vector<Handle> idle_;
};

}  // namespace ccr::archive
