#include "resync/lane.h"

#include "image/pages.h"

namespace ccr::resync {
namespace {

constexpr Duration kStallLimit = 10s;
constexpr Duration kFinishLimit = 10min;  // a witness may have a whole image to sync

}  // namespace

Result<> Lane::run() {
  link_.set_timeout(kStallLimit);
  transfer_.schedule.on_abort(link_.canceller());
  for (;;) {
    const std::optional<Job> job = CCR_TRY(transfer_.schedule.take());
    CCR_TRY(job ? perform(*job) : send(link_, {Kind::kAlive}));
    const uint64_t sent_bytes = link_.sent_bytes();
    transfer_.hooks.sent(sent_bytes - std::exchange(reported_bytes_, sent_bytes));
    if (!job) continue;
    if (job->kind == Job::Kind::kEnd) return {};
    transfer_.schedule.confirm(*job);
    if (job->kind == Job::Kind::kFinish) return {};
  }
}

Result<> Lane::perform(const Job& job) {
  switch (job.kind) {
    case Job::Kind::kSeed:
      return seed();
    case Job::Kind::kBlock:
      return copy_block(job);
    case Job::Kind::kZeros:
      return put(job, {});
    case Job::Kind::kFinish:
      return finish(job);
    case Job::Kind::kEnd:
      break;
  }
  return send(link_, {Kind::kEnd});
}

Result<> Lane::seed() {
  CCR_TRY(send_seed(link_, transfer_.start, transfer_.image->block_count()));
  transfer_.replica_has_old_pages = CCR_TRY(expect(link_, Kind::kDone)).value != 0;
  return {};
}

Result<> Lane::copy_block(const Job& job) {
  const bool compare = transfer_.replica_has_old_pages;
  if (compare)
    CCR_TRY(send(link_, {.kind = Kind::kAskHashes, .value = transfer_.hash_key, .first = job.first}));

  const std::span<uint8_t> contents = image::scratch_block();
  CCR_TRY(transfer_.image->read(image::first_page(job.first), contents));
  const codec::PageSet nonzero = image::nonzero_pages(contents.data());
  codec::PageSet kept;
  if (compare) kept = CCR_TRY(find_kept_pages(contents.data(), nonzero));

  write_block(contents.data(), kept, body_);
  CCR_TRY(put(job, body_));
  transfer_.done_bytes += nonzero.count() * kPageSize;
  return {};
}

Result<codec::PageSet> Lane::find_kept_pages(const uint8_t* contents, const codec::PageSet& nonzero) {
  const image::PageHashes ours = image::hash_pages(contents, nonzero, transfer_.hash_key);
  const Message answer = CCR_TRY(expect(link_, Kind::kHashes));
  return image::equal_pages(ours, CCR_TRY(read_hashes(answer.body)));
}

Result<> Lane::put(const Job& job, ByteView body) {
  while (!CCR_TRY(transfer_.schedule.spend_credit(body.size()))) CCR_TRY(send(link_, {Kind::kAlive}));
  CCR_TRY(send(link_, {Kind::kBlocks, job.as_of, job.first, job.count, body}));
  transfer_.schedule.renew_credit(body.size(), CCR_TRY(expect(link_, Kind::kCredit)).value);
  CCR_TRY(expect(link_, Kind::kDone));
  return {};
}

Result<> Lane::finish(const Job& job) {
  link_.set_timeout(kFinishLimit);
  CCR_TRY(send(link_, {.kind = Kind::kFinish, .value = job.as_of}));
  CCR_TRY(expect(link_, Kind::kDone));
  return {};
}

}  // namespace ccr::resync
