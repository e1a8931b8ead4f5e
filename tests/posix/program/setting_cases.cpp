// What a program is given from outside, for tests/ops/test_trading_server.py.
#include <ctime>
#include <fstream>
#include <sstream>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

CASE(variable) {
  const char* const value = getenv(hear().c_str());
  note(value != nullptr ? value : "unset");
}

CASE(set_zone) { setenv("TZ", hear().c_str(), 1); }

CASE(summer_noon) {
  const time_t moment = 1'782'907'200;  // 1 July 2026, in UTC
  char text[32];
  note({text, strftime(text, sizeof text, "%H:%M %Z", localtime(&moment))});
}

CASE(show_file) {
  std::ifstream file(hear());
  note(file ? (std::ostringstream() << file.rdbuf()).str() : "missing");
}

CASE(write_file) { std::ofstream(hear()) << "its own"; }

}  // namespace
}  // namespace cases
