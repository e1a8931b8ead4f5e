// <ccr/guest.h> without replication. Usage: PROGRAM --listen ADDR:PORT [the guest's arguments]
#include <cstdio>
#include <cstring>

#include "bench/floor/server.h"

namespace {

ccr::floor::Server server;

ccr::Result<> serve(int argc, char** argv) {
  if (argc < 3 || std::string_view(argv[1]) != "--listen") {
    return ccr::fail("the arguments are --listen ADDR:PORT, then the guest's");
  }
  CCR_TRY(server.listen(argv[2]));
  argv[2] = argv[0];
  ccr_on_start(argc - 2, argv + 2);
  std::puts("ready");
  std::fflush(stdout);
  return server.run();
}

}  // namespace

[[gnu::weak]] void ccr_on_start(int /*argc*/, char** /*argv*/) {}
[[gnu::weak]] void ccr_on_open(ccr_conn /*conn*/) {}
[[gnu::weak]] void ccr_on_close(ccr_conn /*conn*/) {}
[[gnu::weak]] void ccr_on_timer() {}

void ccr_send(ccr_conn conn, const void* data, size_t size) {
  server.send(conn, {static_cast<const char*>(data), size});
}

void ccr_close(ccr_conn conn) { server.close(conn); }

const char* ccr_peer(ccr_conn /*conn*/) { return ""; }

void ccr_publish(const char* /*address*/, const void* /*data*/, size_t /*size*/) {}
void ccr_set_timer(uint64_t after_ns) { server.set_timer(ccr::Duration(after_ns)); }

uint64_t ccr_now_ns() {
  static const auto unix_offset =
      std::chrono::system_clock::now().time_since_epoch() - ccr::Clock::now().time_since_epoch();
  return ccr::Duration(ccr::Clock::now().time_since_epoch() + unix_offset).count();
}

void ccr_store(void* to, const void* from, size_t size) { std::memmove(to, from, size); }

int main(int argc, char** argv) {
  fmt::print(stderr, "{}: {}\n", argv[0], serve(argc, argv).error().message);
  return 1;
}

// Nothing here calls the callbacks that use these.
void ccr_save(const void* /*data*/, size_t /*size*/) { std::abort(); }
size_t ccr_load(void* /*data*/, size_t /*size*/) { std::abort(); }
