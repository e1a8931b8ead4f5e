// A case makes some calls and notes their results. The notes must be the same on Linux and in a guest.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <string>

namespace cases {

void note(const std::string& text);
long note_result(const char* call, long result);  // with errno, if it is -1
void linger();                                    // a guest fails over here
int client();                                     // the connection that asked for the case, in a guest
const char* argument(int number);                 // of the program
std::string hear();                               // its next line

std::string take(int fd, size_t most = 100);  // what one read gives, or its error
int events_of(int fd);

struct Case {
  Case(const char* name, void (*run)());
};

}  // namespace cases

#define SHOW(...) cases::note_result(#__VA_ARGS__, (long)(__VA_ARGS__))
#define CASE(name)                                  \
  void run_##name();                                \
  const cases::Case case_##name(#name, run_##name); \
  void run_##name()
