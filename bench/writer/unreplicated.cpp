// Makes an ordinary program of a guest that sets no timer. Its one connection is standard input and output.
#include <ccr/guest.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>

void ccr_send(ccr_conn /*conn*/, const void* data, size_t size) { std::fwrite(data, 1, size, stdout); }
void ccr_close(ccr_conn /*conn*/) { std::exit(1); }
void ccr_set_timer(uint64_t /*after_ns*/) { std::abort(); }
uint64_t ccr_now_ns() { return std::chrono::system_clock::now().time_since_epoch().count(); }

int main(int argc, char** argv) {
  ccr_on_start(argc, argv);
  char input[65536];
  for (ssize_t size = 0; (size = ::read(STDIN_FILENO, input, sizeof input)) > 0; std::fflush(stdout)) {
    ccr_on_data(1, input, size);
  }
}
