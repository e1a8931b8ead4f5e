// ccr-matcher's entry points.
#include <ccr/guest.h>

#include <cstdio>
#include <new>

#include "guests/matcher/matcher.h"

namespace {

ccr::matcher::Matcher* matcher = nullptr;

}  // namespace

void ccr_on_start(int argc, char** argv) try {
  const ccr::matcher::Options options = ccr::matcher::parse_options(argc, argv);
  matcher = new ccr::matcher::Matcher(options);
  ccr::matcher::store_mode = options.stores;
} catch (const std::bad_alloc&) {
  std::fputs("ccr-matcher: out of memory: raise --memory, or lower --prefill or --history\n", stderr);
  std::exit(1);
}

void ccr_on_open(ccr_conn conn) { matcher->on_open(conn); }

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  matcher->on_data(conn, {static_cast<const char*>(data), size});
}

void ccr_on_close(ccr_conn conn) { matcher->on_close(conn); }

void ccr_on_timer() { matcher->on_timer(); }
