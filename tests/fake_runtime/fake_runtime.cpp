#include "tests/fake_runtime/fake_runtime.h"

#include <cstring>

using ccr::testing::runtime;

void ccr_send(ccr_conn conn, const void* data, size_t size) {
  if (!runtime.closed.contains(conn)) runtime.sent[conn].append(static_cast<const char*>(data), size);
}

void ccr_close(ccr_conn conn) { runtime.closed.insert(conn); }

const char* ccr_peer(ccr_conn conn) { return runtime.peers[conn].c_str(); }

void ccr_publish(const char* /*address*/, const void* /*data*/, size_t /*size*/) {}
void ccr_set_timer(uint64_t after_ns) { runtime.timer_due_ns = runtime.now_ns + after_ns; }

uint64_t ccr_now_ns() { return runtime.now_ns += runtime.ns_per_reading; }

void ccr_store(void* to, const void* from, size_t size) {
  ++runtime.declared_stores;
  std::memmove(to, from, size);
}

void ccr_save(const void* data, size_t size) { runtime.saved.append(static_cast<const char*>(data), size); }

size_t ccr_load(void* data, size_t size) {
  const size_t loaded = runtime.saved.copy(static_cast<char*>(data), size, runtime.loaded_bytes);
  runtime.loaded_bytes += loaded;
  return loaded;
}
