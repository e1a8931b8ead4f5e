// What a guest process does in place of serving, for `ccr upgrade` and `ccr resize`. Nothing is tracked, and
// the host ends the process afterwards. docs/formats/upgrade.md describes the stream.
#include <ccr/guest.h>

#include <charconv>

#include "guest/runtime.h"

#pragma weak ccr_on_save
#pragma weak ccr_on_load

namespace ccr::guest {
namespace {

using channel::Errand;

constexpr uint32_t kStreamMagic = 0x73726363;  // "ccrs"
constexpr uint32_t kStreamVersion = 1;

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

// Its view of the image is private, so nothing that it does reaches the workload.
void Runtime::save() {
  if (state_.magic != channel::kChannelMagic) die({"was given an image that holds no checkpoint"});
  state_.float_control.restore();
  clock_.resume();
  const bool closes = shared().setup.errand == Errand::kCloseAndSave;
  stream_.put(kStreamMagic);
  stream_.put(kStreamVersion);
  stream_.put(state_.connections.size);
  stream_.put(closes);
  size_t listed = 0;
  connections_.for_each([&](ConnectionId connection) {
    stream_.put(connection);
    const std::string_view address = peers_.address_of(connection);
    stream_.put(static_cast<uint8_t>(address.size()));
    for (const char letter : address) stream_.put(letter);
    closing_[listed++] = connection;
  });
  for (size_t index = 0; closes && index < listed; ++index) close(closing_[index]);
  end_work();
  stream_.put(state_.clock);

  streaming_ = true;
  ccr_on_save();
  report_ready();
  stream_.finish_writing();
  await_end();
}

void Runtime::load(int argc, char** argv) {
  if (stream_.take<uint32_t>() != kStreamMagic || stream_.take<uint32_t>() > kStreamVersion)
    die({"was linked with an older ccr than the program that it replaces"});
  auto left = stream_.take<uint32_t>();
  for (const auto closes = stream_.take<bool>(); left > 0; --left) {
    const auto connection = stream_.take<ConnectionId>();
    char address[UINT8_MAX];
    const std::span<char> letters(address, stream_.take<uint8_t>());
    for (char& letter : letters) letter = stream_.take<char>();
    if (closes || !connections_.insert(connection)) {
      send_event({EventKind::kClose, connection});
    } else {
      peers_.add(connection, {address, letters.size()});
    }
  }
  const auto clock = stream_.take<GuestClock::State>();
  tracker_.edit(state_.clock.latest) = clock.latest;
  tracker_.edit(state_.clock.timer_due) = clock.timer_due;
  clock_.resume();
  clock_.now();

  streaming_ = true;
  ccr_on_load(argc, argv);
  streaming_ = false;
  stream_.skip_the_rest();
  end_work();
  seal_state();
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
  if (!streaming_ || to_save == (shared().setup.errand == Errand::kLoad))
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
