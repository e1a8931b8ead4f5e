#include "base/timestamp.h"

#include <fmt/chrono.h>

#include <regex>

#include "base/time.h"

namespace ccr {

Result<UnixMicros> parse_timestamp(const std::string& text) {
  static const std::regex kForm(
      R"((\d{4})-(\d\d)-(\d\d)[Tt ](\d\d):(\d\d):(\d\d)(?:[.,](\d{1,30}))? ?(?:[Zz]|([+-])(\d\d):?(\d\d)))");
  std::smatch parts;
  if (!std::regex_match(text, parts, kForm))
    return fail(
        "'{}' is not a time with a zone, such as 2027-01-08T09:30:00Z or 2027-01-08T10:30:00.25+01:00", text);
  const auto number = [&](size_t part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  const auto date = std::chrono::year(number(1)) / number(2) / number(3);
  if (!date.ok() || number(4) > 23 || number(5) > 59 || number(6) > 60 || number(9) > 23 || number(10) > 59)
    return fail("there is no such time as '{}'", text);
  const auto zone = (parts[8] == "-" ? -1 : 1) * (number(9) * 1h + number(10) * 1min);
  const auto second = std::chrono::sys_days(date) + number(4) * 1h + number(5) * 1min + number(6) * 1s - zone;
  return second.time_since_epoch() / 1us + std::stoi((parts[7].str() + "000000").substr(0, 6));
}

std::string format_timestamp(UnixMicros time) {
  time = std::max<UnixMicros>(time, 0);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(time / 1'000'000), time % 1'000'000);
}

}  // namespace ccr
