// HTTP requests that run side by side over kept-alive connections. One thread at a time uses a session.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "base/error.h"
#include "base/time.h"
#include "directory/config.h"

namespace ccr::directory {

struct HttpReply {
  size_t tag = 0;  // as given to post()
  Duration took{};
  // An error's code is EAGAIN, or 0 if trying again soon is pointless, or EPROTO for a bad certificate.
  Result<long> status;
  std::string body;
  bool opened_connection = false;
};

class HttpSession {
 public:
  explicit HttpSession(const Config& config);  // which must outlive it
  ~HttpSession();

  void post(const std::string& url, const std::string& body, size_t tag);
  // Moves all requests along. Returns once one has ended, or the network has stirred, or at `deadline`.
  std::optional<HttpReply> poll(Time deadline);
  std::optional<HttpReply> take_finished();
  void wake();                            // ends the current or the next poll(); any thread may call
  std::vector<std::string> take_lines();  // those that endless replies have completed
  bool is_connected(size_t tag) const;    // and past any handshake
  // If that request waits for a TLS handshake, it will carry only nonsense, which gets an error and leaves
  // the connection open. Otherwise this returns false.
  bool spoil_in_handshake(size_t tag);
  void abandon(size_t tag);  // these two close the connections
  void abandon_all();

 private:
  struct Transfer;

  const Config& config_;
  void* multi_;                         // a CURLM
  std::shared_ptr<void> tls_sessions_;  // a CURLSH
  std::list<Transfer> transfers_;
};

}  // namespace ccr::directory
