#include "host/bridge_writer.h"

#include <spdlog/spdlog.h>

#include "witness/bridge_log.h"

namespace ccr::host {
namespace {

// The files stay locked for as long as a stalled disk holds their writer.
void remove_bridge(const Path& path, const std::stop_token& stop) {
  Result<> destroyed = witness::Store::destroy(path);
  while (!destroyed && destroyed.error().code == EBUSY && !stop.stop_requested())
    destroyed = witness::Store::destroy(path);
  if (!destroyed) spdlog::warn("cannot remove a bridge: {}", destroyed.error().message);
}

}  // namespace

BridgeWriter::BridgeWriter(Services& services, net::Loop& loop, const protocol::Member& member,
                           const protocol::Record& record, const protocol::Position& base)
    : services_(services),
      loop_(loop),
      path_(services.bridge_path(member.id)),
      base_(base.index),
      record_(record) {
  std::promise<Result<std::unique_ptr<witness::Store>>> promise;
  created_ = promise.get_future();
  services.workers.start([path = path_, member, spec = record.spec, base, mailbox = loop.mailbox(),
                          promise = std::move(promise)]() mutable {
    promise.set_value(witness::create_bridge(path, member, spec, base));
    mailbox.post([] {});
  });
}

BridgeWriter::~BridgeWriter() {
  storage_.reset();
  services_.workers.start(
      [&services = services_, path = path_, created = std::move(created_), discarded = discarded_]() mutable {
        if (created.valid()) std::ignore = created.get();
        discarded ? remove_bridge(path, services.workers.stop_token()) : services.hand_back(path);
      });
}

void BridgeWriter::append(const protocol::Entry& entry, protocol::Index released) {
  entries_.push_back(entry);
  released_ = released;
}

void BridgeWriter::remember(const protocol::Record& record) { record_ = record; }

void BridgeWriter::flush() {
  if (!storage_) return;
  witness::Store& store = *storage_->store();
  if (record_) store.save_record(*std::exchange(record_, std::nullopt));
  store.release(released_);
  for (const protocol::Entry& entry : entries_) store.append(entry);
  entries_.clear();
  store.flush();
}

std::optional<Result<protocol::Index>> BridgeWriter::stored() {
  if (created_.valid()) {
    if (created_.wait_for(0s) != std::future_status::ready) return std::nullopt;
    health_ = created_.get().map(
        [&](std::unique_ptr<witness::Store> store) { storage_.emplace(loop_, std::move(store), false); });
  }
  return health_.and_then([&] { return storage_->stored(); }).map([&](protocol::Ticket count) {
    return base_ + count;
  });
}

}  // namespace ccr::host
