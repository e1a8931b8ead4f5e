#include "tests/guest/test_host.h"

#include <fcntl.h>
#include <poll.h>

#include "codec/format.h"

namespace ccr::testing {

using channel::GuestProcess;

Path program_path(std::string_view name) { return Path(CCR_PROGRAMS) / name; }

TestImage::TestImage(uint64_t size) : fd_(::memfd_create("image", MFD_CLOEXEC)) {
  CCR_CHECK(::ftruncate(fd(), static_cast<off_t>(size)) == 0);
  mapping_ = must(Mapping::map(fd(), size));
}

Bytes TestImage::read(PageNumber page) const {
  Bytes bytes(kPageSize);
  must(read_at(fd(), bytes, page * kPageSize));
  return bytes;
}

std::vector<PageNumber> TestImage::resident_pages() const {
  std::vector<PageNumber> pages;
  for (off_t offset = 0; (offset = ::lseek(fd(), offset, SEEK_DATA)) >= 0;) {
    for (const off_t end = ::lseek(fd(), offset, SEEK_HOLE); offset < end; offset += kPageSize) {
      pages.push_back(offset / kPageSize);
    }
  }
  return pages;
}

void TestImage::clear(PageNumber first, uint32_t count) const {
  CCR_CHECK(::madvise(page(first), count * kPageSize, MADV_REMOVE) == 0);
}

void TestImage::copy_from(const TestImage& other) const {
  clear(0, page_count());
  for (const PageNumber number : other.resident_pages())
    std::memcpy(page(number), other.page(number), kPageSize);
}

std::vector<PageNumber> TestImage::differences(const TestImage& other) const {
  std::vector<PageNumber> pages;
  std::ranges::set_union(resident_pages(), other.resident_pages(), std::back_inserter(pages));
  std::erase_if(pages, [&](PageNumber number) { return read(number) == other.read(number); });
  return pages;
}

TestHost::TestHost(const TestOptions& options) : options_(options) {
  const auto program = must(channel::inspect_program(must(read_file(program_path(options.program), kGiB))));
  image_ = std::make_unique<TestImage>(channel::image_size(program, options.heap_bytes));
  mirror_ = std::make_unique<TestImage>(channel::image_size(program, options.heap_bytes));
  guest_ = must(GuestProcess::start(options_for(*image_), options.arguments));
  if (run([&] { return guest_->ready(); })) return;
  mirror_->copy_from(*image_);
  ask_for_lines();
  guest_->set_pacing({});
  push(EventKind::kOpen, kClient);
  settle();
}

channel::GuestOptions TestHost::options_for(const TestImage& image) const {
  return {.program = program_path(options_.program),
          .image_fd = image.fd(),
          .heap_bytes = options_.heap_bytes,
          .hang_limit = options_.hang_limit,
          .unix_offset = options_.unix_offset,
          .port = options_.port};
}

void TestHost::push(EventKind kind, ConnectionId connection, std::string_view data) {
  const Event event{kind, connection, as_bytes(data)};
  if (!guest_->push(event)) run_until([&] { return guest_->push(event); });
  guest_->flush();
  ++events_pushed_;
}

std::string TestHost::ask(std::string_view command) {
  tell(command);
  settle();
  return std::exchange(received[kClient], {});
}

void TestHost::settle() {
  run_until([&] { return events_consumed == events_pushed_; });
}

void TestHost::close_epoch() {
  run_until([this, number = guest_->request_epoch()] { return request >= number; });
}

void TestHost::pin_logs_lines(std::optional<bool> is_wanted) {
  logs_lines_ = is_wanted;
  ask_for_lines();
}

void TestHost::ask_for_lines() { guest_->set_logs_lines(logs_lines_.value_or(epochs / 3 % 2 == 0)); }

void TestHost::run_until(const std::function<bool()>& done) {
  if (const auto crash = run(done)) throw std::runtime_error(crash->reason + "\n" + read_log());
}

void TestHost::run_for(Duration duration) {
  run_until([end = Clock::now() + duration] { return Clock::now() >= end; });
}

channel::Crash TestHost::run_until_crash() {
  return *run([] { return false; });
}

std::optional<channel::Crash> TestHost::run(const std::function<bool()>& done) {
  for (const Time limit = Clock::now() + 120s; Clock::now() < limit;) {
    guest_->disarm();
    drain();
    if (done()) return std::nullopt;
    if (auto crash = guest_->check(Clock::now())) return crash;
    pollfd wake{guest_->wake_fd(), POLLIN};
    if (guest_->arm()) ::poll(&wake, 1, 5);
  }
  throw std::runtime_error("the guest never did what was awaited");
}

void TestHost::drain() {
  for (const uint64_t before = epochs; const auto chunk = must(guest_->peek());) {
    apply(*chunk);
    ask_for_lines();
    if (on_chunk) on_chunk(*chunk);
    guest_->pop();
    if (epochs > before + 100) return;  // a guest with a fast timer never runs dry
  }
}

void TestHost::apply(const channel::Chunk& chunk) {
  Bytes encoded;
  must(encoder_.encode(chunk.delta, mirror_->page_count(), codec::Effort::kLight, encoded,
                       codec::Checks::kSent, codec::Form::kFlat));
  if (!encoded.empty() && encoded[0] == codec::kFlatDeltaVersion) ++flat_chunks;
  channel::Chunk copy = chunk;
  copy.delta = encoded;
  apply_encoded(copy);
}

void TestHost::apply_encoded(const channel::Chunk& chunk) {
  for (const codec::Change& change : must(decoder_.decode(chunk.delta, mirror_->page_count()))) {
    if (change.kind == codec::Change::Kind::kZero) {
      mirror_->clear(change.page, change.count);
    } else {
      must(decoder_.apply(change, mirror_->page(change.page)));
    }
    if (on_change) on_change(change);
  }
  ByteView output = chunk.output;
  while (const std::optional<Event> event = take_event(output)) take_output(*event);
  CCR_CHECK(output.empty());
  ++chunks;
  window_end = chunk.window_end;
  if (!chunk.ends_epoch) return;
  ++epochs;
  events_consumed = chunk.events_consumed;
  request = chunk.request;
}

void TestHost::take_output(const Event& event) {
  const std::string data(as_text(event.data));
  if (event.kind == EventKind::kCredit) {
    credit[event.connection] += number_in(event.data);
  } else if (event.kind == EventKind::kMulticast) {
    expand_multicast(event.data, [&](const Event& one) {
      received[event.connection | one.connection] += as_text(one.data);
    });
  } else {
    received[event.connection] += event.kind == EventKind::kClose      ? "<closed>" + data
                                  : event.kind == EventKind::kShutdown ? "<shut>"
                                  : event.kind == EventKind::kBroken   ? "<reset>"
                                  : event.kind == EventKind::kConnect  ? "<dials " + data + ">"
                                                                       : data;
  }
}

std::string TestHost::read_log() {
  std::string log(64 * kKiB, '\0');
  log.resize(std::max<ssize_t>(::read(guest_->log_fd(), log.data(), log.size()), 0));
  return log;
}

std::unique_ptr<GuestProcess> TestHost::park(const TestImage& image, BlockNumber unfilled_blocks) const {
  channel::GuestOptions options = options_for(image);
  options.unfilled_blocks = unfilled_blocks;
  return must(GuestProcess::park(options));
}

void TestHost::fail_over(std::unique_ptr<GuestProcess> standby) {
  guest_->stop();
  while (!guest_->stopped()) ::sched_yield();
  image_->copy_from(*mirror_);
  std::swap(image_, mirror_);
  resume(std::move(standby));
}

void TestHost::resume(std::unique_ptr<GuestProcess> guest) {
  guest_ = std::move(guest);
  events_pushed_ = events_consumed = request = 0;
  guest_->resume();
  guest_->set_generation(generation);
  ask_for_lines();
  guest_->set_pacing({});
}

}  // namespace ccr::testing
