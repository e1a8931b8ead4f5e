#include "host/rescue.h"

#include "backup/links.h"
#include "base/json.h"
#include "control/extension.h"
#include "host/extension.h"
#include "resync/restore.h"
#include "witness/stored_files.h"

namespace ccr::host {
namespace {

using backup::Reply;
using protocol::Entry;
using protocol::Holding;

class Sender final : public image::StoredSink {
 public:
  Sender(net::BlockingLink& link, backup::Head head) : link_(link), head_(std::move(head)) {}

  Result<> send(image::Snapshot& snapshot) {
    CCR_TRY(resync::put_snapshot(snapshot, *this));
    CCR_TRY(writer_.finish());
    return backup::send_reply(link_, Reply::kDone);
  }
  Result<> send(const std::vector<Entry>& entries) {
    for (const Entry& entry : entries) CCR_TRY(add(entry));
    return {};
  }

 private:
  Result<> begin(const image::StoredHead& head) override {
    head_.description.stand_at(head.checkpoint);
    return writer_.write_head(head_);
  }
  Result<> put(BlockNumber block, ByteView encoded) override {
    const std::lock_guard lock(mutex_);
    return writer_.write_block(block, encoded);
  }
  Result<> add(const Entry& entry) override {
    Bytes frame;
    Writer writer(frame);
    write_header(writer, entry);
    writer.raw(entry.body.view());
    return backup::send_reply(link_, Reply::kBytes, frame);
  }

  net::BlockingLink& link_;
  backup::Head head_;
  std::mutex mutex_;
  backup::FileWriter writer_{
      [this](ByteView bytes) { return backup::send_reply(link_, Reply::kBytes, bytes); }};
};

template <typename Function>
auto with_holding(const CopyRef& source, Function function) {
  return source.call([&](Copy& copy) -> std::invoke_result_t<Function, Copy&, const Holding&> {
    const protocol::Replica* replica = copy.node() != nullptr ? copy.node()->replica() : nullptr;
    if (replica == nullptr || !replica->is_complete()) return fail("its copy is no whole replica");
    return function(copy, *replica->holding());
  });
}

// A standby's image, read in place. The walk fails if the standby has gone on meanwhile.
class MemorySnapshot final : public image::Snapshot {
 public:
  explicit MemorySnapshot(const CopyRef& source) : source_(source) {}

  // Returns the entries that the image lacks.
  Result<std::vector<Entry>> take() {
    return with_holding(source_, [&](Copy& copy, const Holding& holding) -> Result<std::vector<Entry>> {
      if (!dynamic_cast<copy::MemoryStorage&>(copy.storage()).caught_up()) return fail("its copy is in use");
      image_ = copy.image();
      checkpoint_ = {holding.log.position(holding.applied), holding.streams};
      std::vector<Entry> rest;
      for (protocol::Index index = holding.applied + 1; index <= holding.log.last().index; ++index)
        rest.push_back(CCR_TRY(holding.log.entry(index).read_back()));
      return rest;
    });
  }

  const protocol::Checkpoint& checkpoint() const override { return checkpoint_; }

  Result<> walk(const Visit& visit) override {
    Bytes contents(kBlockSize);
    for (BlockNumber block = image_->next_resident_block(0); block < image_->block_count();
         block = image_->next_resident_block(block + 1)) {
      CCR_TRY(image_->read(block * kPagesPerBlock, contents));
      if (std::ranges::any_of(contents, std::identity())) CCR_TRY(visit(block, contents.data()));
    }
    return with_holding(source_, [&](Copy&, const Holding& holding) {
      return holding.applied == checkpoint_.position.index ? Result<>() : fail("its copy is in use");
    });
  }

 private:
  const CopyRef& source_;
  std::shared_ptr<image::Image> image_;
  protocol::Checkpoint checkpoint_;
};

Result<> send_standby(const CopyRef& standby, Sender& sender) {
  MemorySnapshot snapshot(standby);
  const std::vector<Entry> rest = CCR_TRY(snapshot.take());
  CCR_TRY(sender.send(snapshot));
  return sender.send(rest);
}

// The logs may join it in the middle of an epoch.
Result<> send_witness(Services& services, const CopyRef& witness, const control::Extension& request,
                      Sender& sender) {
  Chain chain;
  if (!request.stretches.empty()) {
    chain = CCR_TRY(find_chain(witness, request.stretches));
    if (chain.stretches.empty() || chain.stretches.back().last < request.least)
      return fail("its copy has changed meanwhile");
  }
  std::shared_ptr<witness::Store> store;
  protocol::Index end = 0;
  const witness::Hold hold = CCR_TRY(with_holding(witness, [&](Copy& copy, const Holding& holding) {
    store = copy.store();
    end = holding.log.last_epoch_end(chain.stretches.empty() ? holding.log.last().index : chain.start.index);
    return Result<witness::Hold>(store->hold(end));
  }));
  const std::unique_ptr<image::Snapshot> snapshot = CCR_TRY(store->snapshot(end));
  std::vector<Entry> rest;
  if (witness::LogCursor cursor{snapshot->checkpoint().position}; chain.start.index > end) {
    const witness::StoredFiles files = CCR_TRY(store->files());
    CCR_TRY(files.read_log(cursor, chain.start.index, SIZE_MAX, witness::Pace::full_speed(),
                           [&](const Entry& entry) { rest.push_back(entry); }));
  }
  CCR_TRY(sender.send(*snapshot));
  CCR_TRY(sender.send(rest));
  return fetch_chain(services, chain,
                     [&](const std::vector<Entry>& entries) { return sender.send(entries); });
}

Result<> send_copy(Services& services, Copies& copies, net::BlockingLink& link) {
  const control::Extension request = CCR_TRY(link.receive_json());
  const std::optional<CopyRef> source = copies.find(request.witness.id);
  if (!source) return fail("it has no such copy");
  const backup::Description description{.spec = CCR_TRY(source->current_spec()),
                                        .unix_ms = services.clock->now() / 1ms};
  Sender sender(link, {description, CCR_TRY(services.programs.copy_of(source->spec()))});
  return source->member().role == protocol::Role::kWitness ? send_witness(services, *source, request, sender)
                                                           : send_standby(*source, sender);
}

}  // namespace

void serve_rescue(Services& services, Copies& copies, net::BlockingLink& link) {
  link.set_timeout(backup::kSilenceLimit);
  backup::send_outcome(link, reading_json("the request", [&] { return send_copy(services, copies, link); }));
}

}  // namespace ccr::host
