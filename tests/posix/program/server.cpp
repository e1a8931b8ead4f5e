// A server with a thread for each client. A line names a case, and the reply is its notes. Given that name as
// an argument, it prints them instead.
#include <netinet/in.h>
#include <poll.h>

#include <future>
#include <map>
#include <thread>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

constexpr uint16_t kPort = 7000;

char** arguments;
thread_local std::string notes;
thread_local int connection = -1;

// It waits for a thread before main.
const int kFromConstructor = std::async(std::launch::async, [] { return 42; }).get();

auto& all_cases() {
  static std::map<std::string, void (*)()> all;
  return all;
}

void say(const std::string& text) { write(connection, text.data(), text.size()); }

std::string run(const std::string& name) {
  notes.clear();
  all_cases().at(name)();
  return notes;
}

void serve(int fd) {
  connection = fd;
  for (std::string name = hear(); !name.empty(); name = hear()) say(run(name) + "done\n");
  close(fd);
}

CASE(constructors) { SHOW(kFromConstructor); }

}  // namespace

Case::Case(const char* name, void (*run)()) { all_cases()[name] = run; }

void note(const std::string& text) { notes += text + "\n"; }

long note_result(const char* call, long result) {
  const std::string outcome = result == -1 ? strerrorname_np(errno) : std::to_string(result);
  note(std::string(call) + " = " + outcome);
  return result;
}

std::string hear() {
  std::string line;
  for (char letter = 0; read(connection, &letter, 1) == 1 && letter != '\n';) line += letter;
  return line.substr(0, line.find('\r'));
}

void linger() {
  if (connection < 0) return;
  say("waiting\n");
  hear();
}

const char* argument(int number) { return arguments[number]; }

int client() { return connection; }

std::string take(int fd, size_t most) {
  std::string text(most, '\0');
  const long size = read(fd, text.data(), most);
  return size < 0 ? strerrorname_np(errno) : "'" + text.substr(0, size) + "'";
}

int events_of(int fd) {
  pollfd entry{fd, POLLIN | POLLOUT | POLLRDHUP};
  poll(&entry, 1, 0);
  return entry.revents;
}

}  // namespace cases

int main(int argc, char** argv) {
  cases::arguments = argv;
  if (argc > 1) {
    const std::string notes = cases::run(argv[1]);
    return write(STDOUT_FILENO, notes.data(), notes.size()) < 0;
  }
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(cases::kPort)};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return 1;
  listen(listener, SOMAXCONN);
  for (;;) std::thread(cases::serve, accept(listener, nullptr, nullptr)).detach();
}
