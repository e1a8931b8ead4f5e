// Answers each line with how often any client has sent it.
#include <ccr/guest.h>

#include <map>
#include <string>

namespace {

constexpr size_t kLongestLine = 1000;

std::map<std::string, uint64_t> counts;
std::map<ccr_conn, std::string> unfinished_lines;

}  // namespace

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  std::string& line = unfinished_lines[conn];
  for (const char byte : std::string_view(static_cast<const char*>(data), size)) {
    if (byte == '\n') {
      const std::string reply = std::to_string(++counts[line]) + "\n";
      ccr_send(conn, reply.data(), reply.size());
      line.clear();
    } else if (line.size() < kLongestLine) {
      line += byte;
    } else {
      return ccr_close(conn);
    }
  }
}

void ccr_on_close(ccr_conn conn) { unfinished_lines.erase(conn); }
