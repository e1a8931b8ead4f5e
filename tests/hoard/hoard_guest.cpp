// A guest that tells clients' addresses, and takes memory on request without catching bad_alloc.
// Each read is one request. With an argument it fails to start, after much output.
#include <ccr/guest.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

namespace {

std::vector<std::string> hoard;
std::string opened;
std::string closed;

std::string answer(ccr_conn conn, const std::string& request) {
  if (request.starts_with("peer")) return ccr_peer(conn);
  if (request.starts_with("stranger")) return ccr_peer(conn + 1000);
  if (request.starts_with("opened")) return opened;
  if (request.starts_with("closed")) return closed;
  if (request.starts_with("keep ")) hoard.emplace_back(std::stoull(request.substr(5)) * 1024, 'x');
  if (request.starts_with("drop")) hoard.clear();
  while (request.starts_with("run away")) hoard.emplace_back(100'000, 'x');
  return std::to_string(hoard.size());
}

}  // namespace

void ccr_on_start(int argc, char** argv) {
  if (argc < 2) return;
  if (::access(argv[1], R_OK) == 0) return;
  if (std::fopen(argv[1], "r") != nullptr) return;
  for (int line = 1; line <= 5000; ++line) std::printf("looking for prices, try %d\n", line);
  std::fputs("no prices\ngiving up\n", stderr);
  std::exit(3);
}

void ccr_on_save() {}
void ccr_on_load(int /*argc*/, char** /*argv*/) {}

void ccr_on_open(ccr_conn conn) { opened = ccr_peer(conn); }
void ccr_on_close(ccr_conn conn) { closed = ccr_peer(conn); }

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  const std::string reply = answer(conn, {static_cast<const char*>(data), size}) + "\n";
  ccr_send(conn, reply.data(), reply.size());
}
