// Functions that fill in a struct tm.
#include <ctime>

#include "library/replace.h"

namespace ccr::library {

CCR_REPLACE(gmtime_r, std::tm*, (const std::time_t* time, std::tm* to)) {
  return real_gmtime_r(time, OnStack(to).get()) != nullptr ? to : nullptr;
}
CCR_REPLACE(localtime_r, std::tm*, (const std::time_t* time, std::tm* to)) {
  return real_localtime_r(time, OnStack(to).get()) != nullptr ? to : nullptr;
}
CCR_REPLACE(mktime, std::time_t, (std::tm * time)) { return real_mktime(OnStack(time).get()); }
CCR_REPLACE(timegm, std::time_t, (std::tm * time)) { return real_timegm(OnStack(time).get()); }
CCR_REPLACE(strptime, char*, (const char* text, const char* format, std::tm* to)) {
  return real_strptime(text, format, OnStack(to).get());
}

}  // namespace ccr::library
