// What a guest process does in place of serving, for `ccr upgrade` and `ccr resize`. Nothing is tracked, and
// the host ends the process afterwards. docs/formats/upgrade.md describes the stream.
#include <ccr/guest.h>

#include <charconv>

#include "guest/runtime.h"

#pragma weak ccr_on_save
#pragma weak ccr_on_load
#pragma weak ccr_connect

namespace ccr::guest {
namespace {

using channel::Errand;

constexpr uint32_t kStreamMagic = 0x73726363;  // "ccrs"
constexpr uint32_t kStreamVersion = 2;  // only where the first cannot say it all, since 0.4.0 reads no other

[[noreturn]] void await_end() {
  for (;;) sleep_unless([] { return false; }, channel::kForNews, channel::kNever);
}

// That copies the image, so it is left for while the replicas are filled.
[[noreturn]] void finish_image(const Image& image) {
  report_ready();
  const auto is_resumed = [] { return shared().control.resumed.load(); };
  while (!is_resumed()) sleep_unless(is_resumed, channel::kForNews, channel::kNever);
  image.use_huge_pages();
  count(shared().status.turns);
  await_end();
}

}  // namespace

void Runtime::save_connections(bool closes) {
  bool is_extended = ccr_connect != nullptr || state_.dials.count != 0;
  uint32_t listed = 0;
  connections_.for_each([&](ConnectionId connection) {
    const uint16_t port = peers_.port_of(connection);
    is_extended |= port != 0 && shared().setup.port != 0 && port != shared().setup.port;
    if (!lacks_route(connection)) closing_[listed++] = connection;
  });
  stream_.put(kStreamMagic);
  stream_.put(is_extended ? kStreamVersion : 1);
  stream_.put(listed);
  stream_.put(closes);
  for (const ConnectionId connection : std::span(closing_, listed)) {
    stream_.put(connection);
    const std::string_view address = peers_.address_of(guests_id(connection));
    stream_.put(static_cast<uint8_t>(address.size()));
    stream_.write(as_bytes(address));
    if (is_extended) stream_.put(peers_.port_of(guests_id(connection)));
  }
  for (size_t index = 0; closes && index < listed; ++index) close(closing_[index]);
  end_work();
  if (!is_extended) return;
  stream_.put(state_.dials.count);
  const ByteView events = has_layer() ? ByteView() : held();
  stream_.put(events.size());
  stream_.write(events);
}

// A program with a `main` starts anew, so it has no use for any connection.
void Runtime::load_connections() {
  const auto magic = stream_.take<uint32_t>(), version = stream_.take<uint32_t>();
  if (magic != kStreamMagic || version > kStreamVersion)
    die({"was linked with an older ccr than the program that it replaces"});
  auto left = stream_.take<uint32_t>();
  for (const bool closes = stream_.take<bool>() || has_layer(); left > 0; --left) {
    const auto connection = stream_.take<ConnectionId>();
    char address[UINT8_MAX];
    const std::span<char> letters(address, stream_.take<uint8_t>());
    for (char& letter : letters) letter = stream_.take<char>();
    const uint16_t port = version > 1 ? stream_.take<uint16_t>() : shared().setup.port;
    if (closes || !connections_.insert(connection)) {
      turn_away(connection);
    } else {
      peers_.add(guests_id(connection), {address, letters.size()}, port);
    }
  }
  if (version > 1) load_dials();
}

// Those that wait for a route are known by their events alone.
void Runtime::load_dials() {
  tracker_.edit(state_.dials.count) = stream_.take<uint64_t>();
  if (const auto size = stream_.take<size_t>()) stream_.read({extend_held(size), size});
  for (ByteView events = held(); const std::optional<Event> event = take_event(events);) {
    if (event->kind == EventKind::kConnect) connections_.insert(event->connection);
    if (event->kind == EventKind::kClose) connections_.erase(event->connection);
  }
}

// Its view of the image is private, so nothing that it does reaches the workload.
void Runtime::save() {
  if (state_.magic != channel::kChannelMagic) die({"was given an image that holds no checkpoint"});
  state_.float_control.restore();
  clock_.resume();
  save_connections(shared().setup.errand == Errand::kCloseAndSave);
  stream_.put(state_.clock);

  streaming_ = true;
  shared().setup.errand == Errand::kSaveRoots ? save_roots() : ccr_on_save();
  report_ready();
  stream_.finish_writing();
  await_end();
}

void Runtime::begin_load() {
  load_connections();
  const auto clock = stream_.take<GuestClock::State>();
  tracker_.edit(state_.clock.latest) = clock.latest;
  tracker_.edit(state_.clock.timer_due) = clock.timer_due;
  clock_.resume();
  clock_.now();
}

void Runtime::load(int argc, char** argv) {
  streaming_ = true;
  const bool keeps_heap = shared().setup.errand == Errand::kLoadRoots;
  keeps_heap ? load_roots(argc, argv) : ccr_on_load(argc, argv);
  streaming_ = false;
  stream_.skip_the_rest();
  end_work();
  seal_state();
  if (keeps_heap) take_old_heap_back();
  checkpointer_.spill();  // what it has sent
  finish_image(image_);
}

void Runtime::resize() {
  if (!heap_.pages().take_new_size(shared().setup.former_heap_pages)) {
    char digits[24] = {};
    const uint64_t used_bytes = state_.heap.pages.high_water * kPageSize;
    std::to_chars(digits, digits + sizeof digits - 1, (used_bytes + kMiB - 1) / kMiB);
    die({"has had ", digits, "MiB of its heap in use, and a resize moves nothing"});
  }
  finish_image(image_);
}

StateStream& Runtime::stream(bool to_save) {
  if (!streaming_ || to_save == channel::loads(shared().setup.errand))
    die({to_save ? "called ccr_save outside ccr_on_save" : "called ccr_load outside ccr_on_load"});
  return stream_;
}

}  // namespace ccr::guest

void ccr_save(const void* data, size_t size) {
  ccr::guest::runtime().stream(true).write({static_cast<const uint8_t*>(data), size});
}

size_t ccr_load(void* data, size_t size) {
  return ccr::guest::runtime().stream(false).read({static_cast<uint8_t*>(data), size});
}
