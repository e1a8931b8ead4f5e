// ccr-matcher's entry points.
#include <ccr/guest.h>

#include <cstdio>
#include <new>
#include <stdexcept>

#include "guests/matcher/roots.h"
#include "guests/matcher/saved_state.h"

namespace {

ccr::matcher::Matcher* matcher = nullptr;
ccr::matcher::Options made_with;

enum class From : uint8_t { kNothing, kSavedState, kRoots };

void start(int argc, char** argv, From from) try {
  ccr::matcher::Options options = ccr::matcher::parse_options(argc, argv);
  if (options.credentials.empty() && !options.is_open)
    throw std::runtime_error("give it --credentials FILE, or --open to let anybody log on as any trader");
  // No global may point into the heap of a program that is about to get another's.
  if (!options.is_open) ccr::matcher::credentials.read(std::exchange(options.credentials, {}));
  const auto make = [](const ccr::matcher::Options& with) {
    return new ccr::matcher::Matcher(made_with = with);
  };
  matcher = from == From::kRoots        ? load_roots(made_with = options)
            : from == From::kSavedState ? load_state(options, make)
                                        : make(options);
  ccr::matcher::store_mode = options.stores;
  if (options.is_open) std::fputs("ccr-matcher: with --open, any Password is accepted\n", stderr);
} catch (const std::bad_alloc&) {
  std::fputs("ccr-matcher: out of memory: raise --memory, or lower --prefill or --history\n", stderr);
  std::exit(1);
} catch (const std::runtime_error& error) {
  std::fprintf(stderr, "ccr-matcher: %s\n", error.what());
  std::exit(1);
}

}  // namespace

void ccr_on_start(int argc, char** argv) { start(argc, argv, From::kNothing); }

void ccr_on_load(int argc, char** argv) { start(argc, argv, From::kSavedState); }

void ccr_on_save() { save_state(*matcher); }

void ccr_on_load_roots(int argc, char** argv) { start(argc, argv, From::kRoots); }

void ccr_on_save_roots() { save_roots(matcher, made_with); }

void ccr_on_restore() { matcher->on_restore(); }

void ccr_on_open(ccr_conn conn) { matcher->on_open(conn); }

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  matcher->on_data(conn, {static_cast<const char*>(data), size});
}

void ccr_on_close(ccr_conn conn) { matcher->on_close(conn); }

void ccr_on_timer() { matcher->on_timer(); }
