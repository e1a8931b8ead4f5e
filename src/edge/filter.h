// One address's packet filter, loaded into the kernel. One thread at a time may use it.
//
// It is attached by a clsact qdisc, and so outlives a process that dies: the resets of that one's sockets
// must not leave.
#pragma once

#include <deque>
#include <functional>

#include "base/fd.h"
#include "base/mapping.h"
#include "edge/device.h"
#include "protocol/tcp/cookie.h"

struct bpf_object;
struct ring_buffer;

namespace ccr::edge {

class Filter {
 public:
  static Result<std::unique_ptr<Filter>> load(const tcp::Ip& ip, const tcp::CookieKey& recall_key);
  ~Filter();

  static Result<> add_hook(const Device& device);
  static Result<Leftovers> remove_leftovers(const Device& device, const Leftovers* only);
  static bool is_attached(const Device& device, const tcp::Ip& ip);  // by a process that lives

  Result<> attach(const Device& device);  // EADDRINUSE if another is
  bool is_attached() const { return static_cast<bool>(lock_); }
  // It stays on the device as a dead process's would, with the gates that `close_sockets` removes, so that a
  // successor can recall their segments.
  void retire(const std::function<void()>& close_sockets);

  void keep_strays(bool keeps);  // data that finds no gate, for a recall
  void set_lease(Time until);
  void challenge_until(Time until);  // each SYN whose sender is not proven
  void set_cookie_key(const tcp::CookieKey& key);
  uint64_t count_challenged() const;  // SYNs, since it got that key
  // `is_local` says that the peer is this machine, as in GateEntry.
  Result<tcp::Gate*> add_gate(const tcp::Tuple& tuple, bool is_local, const tcp::Gate& initial);
  void remove_gate(const tcp::Tuple& tuple, bool is_local, tcp::Gate* gate);

  int captures_fd() const;  // readable while there are any
  void take_captures(size_t most, const std::function<void(ByteView frame)>& on_frame);

 private:
  explicit Filter(const tcp::Ip& ip) : ip_(ip) {}
  static int on_capture(void* filter, void* capture, size_t size);
  int map_fd(const char* name) const;
  void remove_entry(const tcp::Ip& peer, const tcp::Tuple& ports);

  const tcp::Ip ip_;
  bpf_object* object_ = nullptr;
  ring_buffer* ring_ = nullptr;
  Mapping settings_;
  Mapping gates_;
  int gate_entries_ = -1;
  std::deque<uint32_t> free_gates_;  // the oldest first, since the filter may still be running on a fresh one
  Fd lock_;
  struct Retired {
    tcp::Tuple tuple;
    bool is_local;
    tcp::Gate* gate;
  };
  std::vector<Retired> retired_;
  bool is_retired_ = false;
  const std::function<void(ByteView)>* on_frame_ = nullptr;
  size_t frames_left_ = 0;
};

}  // namespace ccr::edge
