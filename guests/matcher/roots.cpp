#include "guests/matcher/roots.h"

#include "guests/saved/stream.h"

namespace ccr::matcher {
namespace {

// The build notices any change to a header. Raise this for one that only a source file shows, such as
// another hash function or a new meaning of a field.
constexpr uint32_t kMeaningVersion = 1;

// Empty if the build cannot tell.
std::string layout() {
#ifdef CCR_MATCHER_HEADERS
  return CCR_MATCHER_HEADERS " " + std::to_string(kMeaningVersion) + " " + std::to_string(_GLIBCXX_RELEASE) +
         " " + std::to_string(sizeof(Matcher)) + " " + std::to_string(sizeof(Arrears));
#else
  return "";
#endif
}

constexpr std::string_view kProgram = "ccr-matcher's roots";

int64_t reset_second(const Options& options) { return options.reset_at ? options.reset_at->count() : -1; }

}  // namespace

void save_roots(const Matcher* matcher, const Options& options) {
  saved::Writer out(kProgram, 1);
  out(layout(), reinterpret_cast<uintptr_t>(matcher), uint64_t{options.symbols},
      uint64_t{options.history_bytes}, reset_second(options), options.allow_user_tags,
      options.cancel_on_disconnect);
}

Matcher* load_roots(Options& options) {
  saved::Reader in(kProgram, 1);
  if (in.take<std::string>() != layout() || layout().empty())
    throw std::runtime_error("this build lays its state out in another way");
  const auto address = in.take<uintptr_t>();
  const auto symbols = in.take<uint64_t>();
  const auto history_bytes = in.take<uint64_t>();
  const auto reset = in.take<int64_t>();
  if (symbols != options.symbols || (options.history_is_given && history_bytes != options.history_bytes) ||
      reset != reset_second(options) || in.take<bool>() != options.allow_user_tags ||
      in.take<bool>() != options.cancel_on_disconnect) {
    throw std::runtime_error("a flag has changed that its state depends on");
  }
  options.history_bytes = history_bytes;
  return reinterpret_cast<Matcher*>(address);
}

}  // namespace ccr::matcher
