#include "tests/tcp/model_host.h"

namespace ccr::protocol::tcp {
namespace {

constexpr size_t kEpochsInFlight = 12;

}  // namespace

ModelHost::ModelHost(const TestCheckpoint& checkpoint, ModelKernel::Wire wire, uint64_t seed, const Time& now)
    : kernel_(std::move(wire), seed, now), now_(now) {
  service_.emplace(kernel_, guest_, checkpoint.table, 1460, now);
  guest_.inherit(*service_, checkpoint);
}

void ModelHost::receive(Packet packet) {
  if (is_listening_ || is_started_) kernel_.receive(std::move(packet));
}

void ModelHost::listen() {
  is_listening_ = true;
  service_->listen(now_);
}

void ModelHost::ask() {
  if (!is_started_) return;
  service_->on_asked({});
  due_ = now_;
}

void ModelHost::run() {
  if (kernel_.tell(*service_)) due_ = now_;
  if (now_ >= due_) due_ = service_->tick(now_);
}

std::optional<TestEntry> ModelHost::close_epoch_if_wanted() {
  const bool is_wanted = !has_closed_epoch_ || guest_.has_work() || service_->wants_commit(now_);
  if (!is_wanted || guest_.epochs_in_flight() == kEpochsInFlight) return std::nullopt;
  has_closed_epoch_ = true;
  due_ = now_;
  return guest_.close_epoch(now_);
}

void ModelHost::release_epoch(Time lease) {
  guest_.release_epoch(now_);
  service_->set_lease(lease_ = lease);
  if (!std::exchange(is_started_, true)) service_->start(now_);
  due_ = now_;
}

}  // namespace ccr::protocol::tcp
