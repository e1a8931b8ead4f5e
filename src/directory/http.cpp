#include "directory/http.h"

#include <curl/curl.h>

#include <algorithm>
#include <array>

#include "directory/authorities.h"
#include "net/resolver.h"

namespace ccr::directory {
namespace {

constexpr size_t kMaxReplySize = 256 * kMiB;
constexpr long kMaxKeptConnections = 1000;  // more than a pool opens; libcurl closes those that stay idle

size_t keep_reply(char* data, size_t, size_t size, void* body) {
  auto& text = *static_cast<std::string*>(body);
  if (text.size() + size > kMaxReplySize) return 0;
  text.append(data, size);
  return size;
}

void set_path(CURL* easy, CURLoption option, const Path& path) {
  if (!path.empty()) curl_easy_setopt(easy, option, path.c_str());
}

struct Handshake {
  const Config* config = nullptr;
  bool has_begun = false;  // so TCP has connected
};

CURLcode begin_handshake(CURL* /*easy*/, void* context, void* data) {
  auto& handshake = *static_cast<Handshake*>(data);
  handshake.has_begun = true;
  Path file = handshake.config->ca_file;
  Path folder;
  if (const curl_version_info_data* system = curl_version_info(CURLVERSION_NOW); file.empty()) {
    file = system->cainfo != nullptr ? system->cainfo : "";
    folder = system->capath != nullptr ? system->capath : "";
  }
  return trust_authorities(static_cast<SSL_CTX*>(context), file, folder) ? CURLE_OK
                                                                         : CURLE_SSL_CACERT_BADFILE;
}

// For CURLOPT_RESOLVE, so that a new connection does not wait for DNS. Null until the name has resolved.
curl_slist* known_addresses(const std::string& url) {
  const size_t start = url.find("//") + 2;
  std::string place = url.substr(start, url.find('/', start) - start);
  if (place.find(':') == std::string::npos) place += url.starts_with("https") ? ":443" : ":80";
  std::vector<std::string> hosts =
      net::Address::parse(place).map(net::last_answers).value_or(std::vector<std::string>());
  for (std::string& host : hosts) {
    if (host.find(':') != std::string::npos) host = fmt::format("[{}]", host);
  }
  return hosts.empty()
             ? nullptr
             : curl_slist_append(nullptr, fmt::format("{}:{}", place, fmt::join(hosts, ",")).c_str());
}

// A handshake that resumes a session needs no signature. libcurl would keep each request's sessions apart.
std::shared_ptr<void> new_tls_sessions() {
  std::shared_ptr<void> share(curl_share_init(), curl_share_cleanup);
  CCR_CHECK(curl_share_setopt(share.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_SSL_SESSION) == CURLSHE_OK);
  return share;
}

int code_of(CURLcode code) {
  if (code == CURLE_COULDNT_CONNECT || code == CURLE_COULDNT_RESOLVE_HOST) return 0;
  const bool is_about_certificates = code == CURLE_PEER_FAILED_VERIFICATION ||
                                     code == CURLE_SSL_CERTPROBLEM || code == CURLE_SSL_CACERT_BADFILE;
  return is_about_certificates ? EPROTO : EAGAIN;
}

}  // namespace

struct HttpSession::Transfer {
  Transfer(CURLM* owner, size_t given_tag) : multi(owner), tag(given_tag) { CCR_CHECK(easy != nullptr); }
  Transfer(const Transfer&) = delete;
  ~Transfer() {
    curl_multi_remove_handle(multi, easy);
    curl_easy_cleanup(easy);
  }

  CURLM* multi;
  std::shared_ptr<void> tls_sessions;
  CURL* easy = curl_easy_init();
  size_t tag;
  Time started = Clock::now();
  Handshake handshake;
  std::string request;
  std::string body;
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> addresses{nullptr, curl_slist_free_all};
  std::array<char, CURL_ERROR_SIZE> error{};
};

HttpSession::HttpSession(const Config& config) : config_(config) {
  static const CURLcode kInitialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_ = curl_multi_init();
  CCR_CHECK(kInitialised == CURLE_OK && multi_ != nullptr);
  curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxKeptConnections);
  tls_sessions_ = new_tls_sessions();
}

HttpSession::~HttpSession() {
  abandon_all();
  curl_multi_cleanup(multi_);
}

void HttpSession::post(const std::string& url, const std::string& body, size_t tag) {
  Transfer& transfer = transfers_.emplace_back(multi_, tag);
  CURL* easy = transfer.easy;
  curl_easy_setopt(easy, CURLOPT_URL, url.c_str());
  transfer.handshake.config = &config_;
  transfer.request = body;
  curl_easy_setopt(easy, CURLOPT_POSTFIELDS, transfer.request.c_str());
  curl_easy_setopt(easy, CURLOPT_PROXY, "");  // whatever the environment says
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, keep_reply);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, &transfer.body);
  curl_easy_setopt(easy, CURLOPT_ERRORBUFFER, transfer.error.data());
  curl_easy_setopt(easy, CURLOPT_CAINFO, nullptr);
  curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(easy, CURLOPT_SSL_CTX_FUNCTION, begin_handshake);
  curl_easy_setopt(easy, CURLOPT_SSL_CTX_DATA, &transfer.handshake);
  transfer.tls_sessions = tls_sessions_;
  curl_easy_setopt(easy, CURLOPT_SHARE, tls_sessions_.get());
  transfer.addresses.reset(known_addresses(url));
  curl_easy_setopt(easy, CURLOPT_RESOLVE, transfer.addresses.get());
#if CURL_AT_LEAST_VERSION(7, 87, 0)
  curl_easy_setopt(easy, CURLOPT_CA_CACHE_TIMEOUT, 0L);
  curl_easy_setopt(easy, CURLOPT_QUICK_EXIT, 1L);  // or abandoning a request would wait for DNS
#endif
  set_path(easy, CURLOPT_SSLCERT, config_.cert_file);
  set_path(easy, CURLOPT_SSLKEY, config_.key_file);
  CCR_CHECK(curl_multi_add_handle(multi_, easy) == CURLM_OK);
}

std::optional<HttpReply> HttpSession::poll(Time deadline) {
  if (auto reply = take_finished()) return reply;
  const auto wait = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  curl_multi_poll(multi_, nullptr, 0, static_cast<int>(std::max<int64_t>(wait.count(), 0)), nullptr);
  int running = 0;
  curl_multi_perform(multi_, &running);
  return take_finished();
}

std::optional<HttpReply> HttpSession::take_finished() {
  int queued = 0;
  const CURLMsg* message = curl_multi_info_read(multi_, &queued);
  if (message == nullptr) return std::nullopt;
  const auto transfer = std::ranges::find(transfers_, message->easy_handle, &Transfer::easy);
  long status = 0;
  curl_easy_getinfo(transfer->easy, CURLINFO_RESPONSE_CODE, &status);
  long opened = 0;
  curl_easy_getinfo(transfer->easy, CURLINFO_NUM_CONNECTS, &opened);
  HttpReply reply{transfer->tag, Clock::now() - transfer->started, status, std::move(transfer->body),
                  opened > 0};
  if (const CURLcode code = message->data.result; code != CURLE_OK) {
    // The session may be of a certificate that has expired, and been replaced.
    if (transfer->handshake.has_begun) tls_sessions_ = new_tls_sessions();
    const bool detailed = transfer->error[0] != '\0' && code != CURLE_COULDNT_CONNECT;
    reply.status =
        tl::unexpected(Error{detailed ? transfer->error.data() : curl_easy_strerror(code), code_of(code)});
  }
  transfers_.erase(transfer);
  return reply;
}

void HttpSession::wake() { curl_multi_wakeup(multi_); }

std::vector<std::string> HttpSession::take_lines() {
  std::vector<std::string> lines;
  for (Transfer& transfer : transfers_) {
    size_t start = 0;
    for (size_t end = 0; (end = transfer.body.find('\n', start)) != std::string::npos; start = end + 1)
      lines.push_back(transfer.body.substr(start, end - start));
    transfer.body.erase(0, start);
  }
  return lines;
}

bool HttpSession::is_connected(size_t tag) const {
  curl_off_t after_us = 0;
  curl_easy_getinfo(std::ranges::find(transfers_, tag, &Transfer::tag)->easy, CURLINFO_PRETRANSFER_TIME_T,
                    &after_us);
  return after_us > 0;
}

bool HttpSession::spoil_in_handshake(size_t tag) {
  Transfer& transfer = *std::ranges::find(transfers_, tag, &Transfer::tag);
  if (!transfer.handshake.has_begun || is_connected(tag)) return false;
  std::ranges::fill(transfer.request, '!');
  return true;
}

void HttpSession::abandon(size_t tag) {
  std::erase_if(transfers_, [&](const Transfer& transfer) { return transfer.tag == tag; });
}

void HttpSession::abandon_all() { transfers_.clear(); }

}  // namespace ccr::directory
