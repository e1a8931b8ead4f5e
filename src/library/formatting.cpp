// Functions that format text into an array. The original formats on the stack, and the text is then copied.
// Text that is too long for that is formatted again, in place, and pays for its faults.
#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "library/replace.h"

namespace ccr::library {

// With a flag of 0 this is vsnprintf. Above that, it also refuses a suspect format.
int format_checked(char* to, size_t size, int flag, size_t room, const char* format,
                   va_list values) asm("__real___vsnprintf_chk");

namespace {

constexpr size_t kDraftSize = 1024;  // a fiber's stack may be small, and has no guard page

int draft(char (&text)[kDraftSize], size_t size, int flag, const char* format, va_list values) {
  va_list copy;
  va_copy(copy, values);
  const int length = format_checked(text, std::min(size, kDraftSize), flag, kDraftSize, format, copy);
  va_end(copy);
  return length;
}

bool is_whole(int length) { return static_cast<size_t>(length) < kDraftSize; }  // an error is not

}  // namespace

CCR_REPLACE(__vsnprintf_chk, int,
            (char* to, size_t size, int flag, size_t room, const char* format, va_list values)) {
  if (may_be_state(to) && size != 0 && size <= room) {
    char text[kDraftSize];
    if (const int length = draft(text, size, flag, format, values); is_whole(length)) {
      std::memcpy(to, text, std::min<size_t>(length + 1, size));
      return length;
    }
  }
  return real___vsnprintf_chk(to, size, flag, room, format, values);
}

CCR_REPLACE(vsnprintf, int, (char* to, size_t size, const char* format, va_list values)) {
  if (!may_be_state(to)) return real_vsnprintf(to, size, format, values);
  return own___vsnprintf_chk(to, size, 0, size, format, values);
}

CCR_REPLACE(__vsprintf_chk, int, (char* to, int flag, size_t room, const char* format, va_list values)) {
  char text[kDraftSize];
  const int length = may_be_state(to) ? draft(text, kDraftSize, flag, format, values) : -1;
  if (!is_whole(length)) return real___vsprintf_chk(to, flag, room, format, values);
  check_room(length + 1, room);
  std::memcpy(to, text, length + 1);
  return length;
}

CCR_REPLACE(vsprintf, int, (char* to, const char* format, va_list values)) {
  char text[kDraftSize];
  const int length = may_be_state(to) ? draft(text, kDraftSize, 0, format, values) : -1;
  if (!is_whole(length)) return real_vsprintf(to, format, values);
  std::memcpy(to, text, length + 1);
  return length;
}

CCR_REPLACE(__vasprintf_chk, int, (char** to, int flag, const char* format, va_list values)) {
  char text[kDraftSize];
  const int length = draft(text, kDraftSize, flag, format, values);
  if (!is_whole(length)) return real___vasprintf_chk(to, flag, format, values);
  void* const memory = std::malloc(length + 1);
  if (memory == nullptr) return -1;
  *to = static_cast<char*>(std::memcpy(memory, text, length + 1));
  return length;
}

CCR_REPLACE(vasprintf, int, (char** to, const char* format, va_list values)) {
  return own___vasprintf_chk(to, 0, format, values);
}

#define CCR_WITH_VALUES(call) \
  va_list values;             \
  va_start(values, format);   \
  const int length = (call);  \
  va_end(values);             \
  return length

CCR_REPLACE(snprintf, int, (char* to, size_t size, const char* format, ...)) {
  CCR_WITH_VALUES(own_vsnprintf(to, size, format, values));
}
CCR_REPLACE(__snprintf_chk, int, (char* to, size_t size, int flag, size_t room, const char* format, ...)) {
  CCR_WITH_VALUES(own___vsnprintf_chk(to, size, flag, room, format, values));
}
CCR_REPLACE(sprintf, int, (char* to, const char* format, ...)) {
  CCR_WITH_VALUES(own_vsprintf(to, format, values));
}
CCR_REPLACE(__sprintf_chk, int, (char* to, int flag, size_t room, const char* format, ...)) {
  CCR_WITH_VALUES(own___vsprintf_chk(to, flag, room, format, values));
}
CCR_REPLACE(asprintf, int, (char** to, const char* format, ...)) {
  CCR_WITH_VALUES(own_vasprintf(to, format, values));
}
CCR_REPLACE(__asprintf_chk, int, (char** to, int flag, const char* format, ...)) {
  CCR_WITH_VALUES(own___vasprintf_chk(to, flag, format, values));
}

CCR_REPLACE(strftime, size_t, (char* to, size_t size, const char* format, const std::tm* time)) {
  char text[kDraftSize];
  const size_t length = may_be_state(to) ? real_strftime(text, std::min(size, sizeof text), format, time) : 0;
  if (length == 0) return real_strftime(to, size, format, time);
  std::memcpy(to, text, length + 1);
  return length;
}

}  // namespace ccr::library
