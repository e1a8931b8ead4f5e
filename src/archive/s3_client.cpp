#include "archive/s3_client.h"

#include <curl/curl.h>

#include <array>
#include <pugixml.hpp>

#include "base/base64.h"
#include "base/hash.h"
#include "base/stop.h"

namespace ccr::archive {
namespace {

constexpr Duration kFirstPause = 50ms;
constexpr Duration kLastPause = 800ms;
constexpr long kConnectSeconds = 5;
constexpr long kStalledSeconds = 15;

using Headers = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

std::string first_variable(std::initializer_list<const char*> names, const char* otherwise = "") {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

std::string escaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> made(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  CCR_CHECK(made != nullptr);
  return made.get();
}

// libcurl before 8.3 signs a URL as it is, so this is its canonical form: escaped, and with a sorted query.
std::string url_of(const S3Settings& settings, const S3Request& request) {
  std::string url = settings.bucket_url + (request.key.empty() ? "/" : "");
  for (const Path& step : Path(request.key)) url += "/" + escaped(step);
  for (char separator = '?'; const auto& [name, value] : request.query)
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, escaped(value));
  return url;
}

// A bucket with Object Lock takes no write without it. Under FIPS there is no MD5, and libcurl sends no
// header that is empty.
std::string content_md5(ByteView body) {
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  EVP_Digest(body.data(), body.size(), digest.data(), &size, EVP_md5(), nullptr);
  return "Content-MD5:" + to_base64(as_text(ByteView(digest).first(size)));
}

Headers headers_of(const S3Settings& settings, const S3Request& request) {
  std::vector<std::string> lines{"x-amz-content-sha256: " + sha256_hex(request.body)};
  if (!settings.session_token.empty()) lines.push_back("x-amz-security-token: " + settings.session_token);
  if (request.method == "PUT")
    lines.insert(lines.end(),
                 {"If-None-Match: *", "Content-Type: application/octet-stream", content_md5(request.body)});
  Headers headers(nullptr, curl_slist_free_all);
  for (const std::string& line : lines) {
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
    CCR_CHECK(headers != nullptr);
  }
  return headers;
}

size_t keep_body(char* data, size_t /*one*/, size_t size, void* body) {
  auto& bytes = *static_cast<Bytes*>(body);
  if (bytes.size() + size > kMaxObjectSize) return 0;
  append(bytes, as_bytes(std::string_view(data, size)));
  return size;
}

struct HeldBody {
  ByteView unsent;
  const std::function<void()>& before_last_byte;
};

size_t give_held_body(char* to, size_t /*one*/, size_t room, void* held) {
  auto& [unsent, before_last_byte] = *static_cast<HeldBody*>(held);
  if (unsent.size() == 1) before_last_byte();
  const size_t count = std::min(room, unsent.size() > 1 ? unsent.size() - 1 : unsent.size());
  std::ranges::copy(as_text(unsent.first(count)), to);
  unsent = unsent.subspan(count);
  return count;
}

int is_stopped(void* stop, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

// A server may send its status before it knows the outcome. No object of an archive is XML.
bool is_error_document(ByteView body) {
  pugi::xml_document document;
  const std::string_view text = as_text(body);
  if (!text.substr(std::min(text.find_first_not_of(" \t\r\n"), text.size())).starts_with('<')) return false;
  document.load_buffer(body.data(), body.size());
  return !document.child("Error").empty();
}

// 409 is a conditional write that met another request, and is to be repeated.
Error refusal(long status, ByteView body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const std::string_view code = document.child("Error").child_value("Code");
  const bool may_pass = (status >= 500 && status != 501) || status == 409 || status == 429 ||
                        status / 100 == 2 || code == "RequestTimeout";
  return {fmt::format("{} {}: {}", status, code, document.child("Error").child_value("Message")),
          status == 412         ? EEXIST
          : code == "NoSuchKey" ? ENOENT
          : may_pass            ? EAGAIN
                                : 0};
}

}  // namespace

Result<S3Settings> S3Settings::from_environment(const std::string& bucket) {
  S3Settings settings{.region = first_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1"),
                      .key_id = first_variable({"AWS_ACCESS_KEY_ID"}),
                      .secret = first_variable({"AWS_SECRET_ACCESS_KEY"}),
                      .session_token = first_variable({"AWS_SESSION_TOKEN"}),
                      .ca_bundle = first_variable({"AWS_CA_BUNDLE"})};
  if (bucket.empty() || escaped(bucket) != bucket) return fail("'{}' is not the name of a bucket", bucket);
  if (settings.key_id.empty() || settings.secret.empty())
    return fail("S3 needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  if (const std::string endpoint = first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
      !endpoint.empty()) {
    if (endpoint.find('@') != std::string::npos)  // errors quote it, and reach the read-only secret
      return fail(
          "AWS_ENDPOINT_URL has a user in it: give only AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY the "
          "keys");
    if (!endpoint.starts_with("http://") && !endpoint.starts_with("https://"))
      return fail("AWS_ENDPOINT_URL must start with http:// or https://, and is '{}'", endpoint);
    settings.bucket_url =
        fmt::format("{}/{}", endpoint.substr(0, endpoint.find_last_not_of('/') + 1), bucket);
  } else if (bucket.find('.') != std::string::npos) {  // no certificate would cover it as a host's name
    settings.bucket_url = fmt::format("https://s3.{}.amazonaws.com/{}", settings.region, bucket);
  } else {
    settings.bucket_url = fmt::format("https://{}.s3.{}.amazonaws.com", bucket, settings.region);
  }
  return settings;
}

S3Client::S3Client(S3Settings settings, std::stop_token stop)
    : settings_(std::move(settings)), stop_(std::move(stop)) {
  static const CURLcode kInitialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  CCR_CHECK(kInitialised == CURLE_OK);
}

Result<Bytes> S3Client::send(const S3Request& request) {
  std::unique_lock lock(mutex_);
  if (idle_.empty()) idle_.emplace_back(curl_easy_init(), curl_easy_cleanup);
  Handle handle = std::move(idle_.back());
  idle_.pop_back();
  lock.unlock();
  CCR_CHECK(handle != nullptr);
  Result<Bytes> answer = send_once(handle.get(), request);
  for (Duration pause = kFirstPause; !answer && answer.error().code == EAGAIN && pause <= kLastPause;
       pause *= 4) {
    if (!sleep_unless_stopped(pause, stop_)) return fail("interrupted");
    answer = send_once(handle.get(), request);
  }
  lock.lock();
  idle_.push_back(std::move(handle));
  if (!answer)
    answer.error().message.insert(
        0, fmt::format("{} {}/{}: ", request.method, settings_.bucket_url, request.key));
  return answer;
}

Result<Bytes> S3Client::send_once(void* handle, const S3Request& request) {
  const Headers headers = headers_of(settings_, request);
  std::array<char, CURL_ERROR_SIZE> error{};
  Bytes body;
  HeldBody held{request.body, request.before_last_byte};
  curl_easy_setopt(handle, CURLOPT_URL, url_of(settings_, request).c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings_.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, settings_.key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, settings_.secret.c_str());
  if (!settings_.ca_bundle.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, settings_.ca_bundle.c_str());
  if (request.method == "PUT") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    if (request.before_last_byte) {
      curl_easy_setopt(handle, CURLOPT_POST, 1L);
      curl_easy_setopt(handle, CURLOPT_READFUNCTION, give_held_body);
      curl_easy_setopt(handle, CURLOPT_READDATA, &held);
    } else {
      curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
    }
    curl_easy_setopt(handle, CURLOPT_EXPECT_100_TIMEOUT_MS, 0L);  // which would cost a round trip
  }
  curl_easy_setopt(handle, CURLOPT_PROXY, "");  // whatever the environment says
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStalledSeconds);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, is_stopped);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &stop_);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, keep_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &body);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error.data());
  const CURLcode outcome = curl_easy_perform(handle);
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  curl_easy_reset(handle);
  if (outcome != CURLE_OK) {
    const bool lasts = outcome == CURLE_PEER_FAILED_VERIFICATION || outcome == CURLE_SSL_CACERT_BADFILE ||
                       outcome == CURLE_URL_MALFORMAT || outcome == CURLE_WRITE_ERROR;
    return tl::unexpected(
        Error{error[0] != '\0' ? error.data() : curl_easy_strerror(outcome), lasts ? 0 : EAGAIN});
  }
  if (status / 100 != 2 || is_error_document(body)) return tl::unexpected(refusal(status, body));
  return body;
}

}  // namespace ccr::archive
