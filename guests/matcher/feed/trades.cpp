#include "guests/matcher/feed/trades.h"

#include <ccr/guest.h>

#include "guests/fix/builder.h"

namespace ccr::matcher {

void publish_trade(Symbol symbol, Quantity quantity, Price price) {
  static uint64_t count = 0;
  char line[160];
  char* end = fix::write_number(line, ++count);
  *end++ = ' ';
  end = fix::write_number(end, ccr_now_ns());
  *end++ = ' ';
  *end++ = 'S';
  end = fix::write_number(end, symbol);
  *end++ = ' ';
  end = fix::write_number(end, quantity);
  *end++ = ' ';
  end = fix::write_price(end, price);
  *end++ = '\n';
  ccr_publish(nullptr, line, end - line);
}

}  // namespace ccr::matcher
