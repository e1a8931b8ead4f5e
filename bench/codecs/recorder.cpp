#include "bench/codecs/recorder.h"

#include <poll.h>

#include <algorithm>

namespace ccr::codecs {
namespace {

// The guest closes an epoch when it has drained its input, and at no other time.
constexpr channel::Pacing kOneEpochABatch{.busy_epoch = 1h, .max_epoch = 1h};
constexpr int kPollMs = 5;

Result<std::vector<PageNumber>> resident_pages(int fd) {
  std::vector<PageNumber> pages;
  for (off_t at = ::lseek(fd, 0, SEEK_DATA); at >= 0; at = ::lseek(fd, at, SEEK_DATA)) {
    for (const off_t hole = ::lseek(fd, at, SEEK_HOLE); at < hole; at += kPageSize)
      pages.push_back(at / kPageSize);
  }
  if (errno != ENXIO) return fail_errno("list the guest's pages");
  return pages;
}

}  // namespace

Result<std::unique_ptr<Recorder>> Recorder::start(const std::vector<std::string>& command,
                                                  uint64_t heap_bytes) {
  std::unique_ptr<Recorder> recorder(new Recorder);
  const Bytes elf = CCR_TRY(read_file(command[0], kGiB));
  const channel::ProgramInfo program = CCR_TRY(channel::inspect_program(elf));
  const uint64_t size = channel::image_size(program, heap_bytes);
  recorder->memory_ = Fd(::memfd_create("image", MFD_CLOEXEC));
  if (!recorder->memory_ || ::ftruncate(recorder->memory_.get(), static_cast<off_t>(size)) != 0) {
    return fail_errno("make an image");
  }
  recorder->copy_ = CCR_TRY(Mapping::map(-1, size));
  recorder->guest_ = CCR_TRY(channel::GuestProcess::start(
      {.program = command[0], .image_fd = recorder->memory_.get(), .heap_bytes = heap_bytes}, command));
  CCR_TRY(recorder->wait_until_ready());
  CCR_TRY(recorder->copy_base_image());
  recorder->guest_->set_pacing(kOneEpochABatch);
  return recorder;
}

Result<const Epoch*> Recorder::run_epoch(ByteView events) {
  epoch_ = {};
  old_pages_.clear();
  if (events.empty()) return &epoch_;
  while (const std::optional<Event> event = take_event(events)) {
    if (!guest_->push(*event)) return fail("an epoch's input does not fit the guest's ring");
    ++events_pushed_;
  }
  guest_->flush();
  CCR_TRY(collect_chunks(0));
  for (const auto& [number, before] : old_pages_) {
    const uint8_t* after = copy_.data() + number * kPageSize;
    if (!std::equal(before.begin(), before.end(), after))
      epoch_.pages.push_back({number, before.data(), after});
  }
  return &epoch_;
}

Result<> Recorder::verify() {
  guest_->set_pacing({.paused = true});
  CCR_TRY(collect_chunks(guest_->request_epoch()));
  Bytes page(kPageSize);
  for (const PageNumber number : CCR_TRY(resident_pages(memory_.get()))) {
    CCR_TRY(read_at(memory_.get(), page, number * kPageSize));
    if (!std::equal(page.begin(), page.end(), copy_.data() + number * kPageSize)) {
      return fail("the recorded epochs do not add up to the guest's page {}", number);
    }
  }
  return {};
}

Result<> Recorder::wait_until_ready() {
  while (!guest_->ready()) CCR_TRY(wait());
  return {};
}

Result<> Recorder::copy_base_image() {
  image_ = {{copy_.data(), copy_.size()}, CCR_TRY(resident_pages(memory_.get()))};
  for (const PageNumber number : image_.resident) {
    CCR_TRY(read_at(memory_.get(), {copy_.data() + number * kPageSize, kPageSize}, number * kPageSize));
  }
  return {};
}

Result<> Recorder::collect_chunks(uint64_t request) {
  for (bool done = false; !done;) {
    const std::optional<channel::Chunk> chunk = CCR_TRY(guest_->peek());
    if (!chunk) {
      CCR_TRY(wait());
      continue;
    }
    if (!chunk->delta.empty()) epoch_.raw_deltas.emplace_back(chunk->delta.begin(), chunk->delta.end());
    append(epoch_.output, chunk->output);
    CCR_TRY(apply(chunk->delta));
    done = chunk->ends_epoch && chunk->events_consumed == events_pushed_ && chunk->request >= request;
    guest_->pop();
  }
  return {};
}

Result<> Recorder::apply(ByteView raw_delta) {
  const PageNumber page_count = copy_.size() / kPageSize;
  Bytes encoded;
  CCR_TRY(encoder_.encode(raw_delta, page_count, codec::Effort::kThorough, encoded));
  guest_->set_sweeps(encoder_.wanted_sweeps());
  for (const codec::Change& change : CCR_TRY(decoder_.decode(encoded, page_count))) {
    for (PageNumber number = change.page; number < change.page + change.count; ++number) {
      uint8_t* const page = copy_.data() + number * kPageSize;
      old_pages_.try_emplace(number, page, page + kPageSize);
      CCR_TRY(decoder_.apply(change, page));
    }
  }
  return {};
}

Result<> Recorder::wait() {
  pollfd wake{.fd = guest_->wake_fd(), .events = POLLIN};
  if (guest_->arm()) ::poll(&wake, 1, kPollMs);
  guest_->disarm();
  if (const auto crash = guest_->check(Clock::now())) return fail("the guest stopped: {}", crash->reason);
  return {};
}

}  // namespace ccr::codecs
