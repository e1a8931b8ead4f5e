#include "tests/matcher/venue.h"

#include <ctime>
#include <unordered_map>

#include "guests/matcher/saved_state.h"

namespace {

constexpr size_t kChunkBytes = ccr::matcher::Reserve::kChunkBytes;
std::unordered_map<void*, size_t> aligned_sizes;
size_t aligned_bytes = 0;

// False if that takes more chunks than are left.
bool set_aligned_bytes(size_t bytes) {
  size_t& left = ccr::testing::chunks_left;
  const size_t before = (aligned_bytes + kChunkBytes - 1) / kChunkBytes;
  const size_t after = (bytes + kChunkBytes - 1) / kChunkBytes;
  if (after > before && after - before > left) return false;
  left = after > before ? left - (after - before) : left + std::min(before - after, SIZE_MAX - left);
  aligned_bytes = bytes;
  return true;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chooses these names
extern "C" void* __real_aligned_alloc(size_t alignment, size_t size);
extern "C" void* __wrap_aligned_alloc(size_t alignment, size_t size) {
  if (!set_aligned_bytes(aligned_bytes + size)) return nullptr;
  return aligned_sizes.emplace(__real_aligned_alloc(alignment, size), size).first->first;
}

extern "C" void __real_free(void* memory);
extern "C" void __wrap_free(void* memory) {
  if (const auto known = aligned_sizes.extract(memory)) set_aligned_bytes(aligned_bytes - known.mapped());
  __real_free(memory);
}

extern "C" void* __real_malloc(size_t size);
extern "C" void* __wrap_malloc(size_t size) {
  if (size > ccr::testing::malloc_limit) return nullptr;
  ccr::testing::largest_malloc = std::max(ccr::testing::largest_malloc, size);
  return __real_malloc(size);
}

extern "C" void* __real__Znwm(size_t size);
extern "C" void* __wrap__Znwm(size_t size) {
  if (ccr::testing::failing_news == 0) return __real__Znwm(size);
  --ccr::testing::failing_news;
  throw std::bad_alloc();
}
// NOLINTEND(bugprone-reserved-identifier)

namespace ccr::testing {
namespace {

matcher::Options with_fresh_runtime(const matcher::Options& options) {
  runtime = {};
  matcher::store_mode = options.stores;
  chunks_left = SIZE_MAX;
  malloc_limit = SIZE_MAX;
  failing_news = 0;
  return options;
}

}  // namespace

std::string timestamp(std::chrono::milliseconds from_now) {
  const int64_t unix_ms = runtime.now_ns / 1'000'000 + from_now.count();
  const time_t seconds = unix_ms / 1000;
  std::array<char, 32> text{};
  std::strftime(text.data(), text.size(), "%Y%m%d-%H:%M:%S.", std::gmtime(&seconds));
  return text.data() + std::to_string(1000 + unix_ms % 1000).substr(1);
}

bool has_fields(const Fields& reply, const std::string& fields) {
  return std::ranges::all_of(parse_fields(fields), [&](const auto& field) {
    return field.second == (reply.contains(field.first) ? reply.at(field.first) : "");
  });
}

Venue::Venue(const matcher::Options& options) : matcher(with_fresh_runtime(options)), options_(options) {}

void Venue::upgrade() {
  runtime.saved.clear();
  save_state(matcher);
  load(runtime.saved);
}

void Venue::load(std::string saved) {
  runtime.saved = std::move(saved);
  runtime.loaded_bytes = 0;
  load_state(options_, [&](const matcher::Options& options) {
    std::destroy_at(&matcher);
    return std::construct_at(&matcher, options);
  });
  EXPECT_EQ(runtime.loaded_bytes, runtime.saved.size());
}

ccr_conn Venue::connect() {
  matcher.on_open(++last_connection_);
  return last_connection_;
}

void Venue::run_for(std::chrono::milliseconds time) {
  for (; time > 0ms; time -= 1ms) stall_for(1ms);
}

void Venue::stall_for(std::chrono::milliseconds time) {
  runtime.now_ns += std::chrono::nanoseconds(time).count();
  if (!runtime.timer_due_ns || *runtime.timer_due_ns > runtime.now_ns) return;
  runtime.timer_due_ns.reset();
  matcher.on_timer();
}

std::string Trader::encode(const std::string& fields) {
  Fields header{{49, name_}, {52, timestamp()}, {56, "TIDEWATER"}};
  std::string type;
  std::string body;
  std::istringstream stream(fields);
  for (std::string field; std::getline(stream, field, '|');) {
    const int tag = std::atoi(field.c_str());
    if (tag == 35) {
      type = field + '|';
    } else if (tag == 34 || header.contains(tag)) {
      header[tag] = field.substr(3);
    } else {
      body += field + '|';
    }
  }
  if (!header.contains(34)) header[34] = std::to_string(next_sequence++);
  for (const auto& [tag, value] : header) {
    if (!value.empty()) type += std::to_string(tag) + '=' + value + '|';
  }
  return frame(type + body);
}

Replies Trader::send_bytes(std::string_view bytes) {
  venue_.matcher.on_data(connection_, bytes);
  return replies();
}

Replies Trader::request(const std::string& fields) {
  return send(fields.starts_with("35=H") ? fields : fields + "|60=" + timestamp());
}

Replies Trader::replies() {
  const std::string bytes = std::exchange(runtime.sent[connection_], {});
  Replies replies;
  for (size_t start = 0; start < bytes.size();) {
    const size_t body = bytes.find("\00135=", start) + 1;
    const size_t trailer = bytes.find("\00110=", body) + 1;
    const std::string fields = replace_all(bytes.substr(body, trailer - body), '\1', '|');
    EXPECT_EQ(bytes.substr(start, trailer + 7 - start), frame(fields));
    replies.push_back(parse_fields(fields));
    EXPECT_THAT(replies.back(), Has("49=TIDEWATER|56=" + name_));
    start = trailer + 7;
  }
  return replies;
}

Replies Trader::and_the_rest(Replies so_far) {
  for (int quiet_ms = 0; quiet_ms < 20; ++quiet_ms) {
    venue_.run_for(1ms);
    Replies more = replies();
    if (!more.empty()) quiet_ms = 0;
    std::ranges::move(more, std::back_inserter(so_far));
  }
  return so_far;
}

void Trader::reconnect() {
  disconnect();
  connection_ = venue_.connect();
}

}  // namespace ccr::testing
