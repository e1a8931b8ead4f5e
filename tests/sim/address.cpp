#include "tests/sim/address.h"

#include "tests/sim/cluster.h"

namespace ccr::sim {
namespace {

constexpr Duration kRetryStartAfter = 2ms;
constexpr uint16_t kMss = 1460;

}  // namespace

const Machine& Address::machine() const { return copy_.machine(); }

void Address::read(Time now) {
  now_ = now;
  const Record& record = copy_.node().record();
  Primary* primary = copy_.primary();
  const bool awaits_restart = record.primary.id == copy_.node().self().id && record.term <= term_ + 1;
  if (primary == nullptr && !awaits_restart) stop();
  if (primary != nullptr && !primary->stopping() && !is_attached_) lead();
  if (!service_) return;
  if (primary != nullptr && is_attached_) {
    if (receipt_) primary->fence().on_receipt(*receipt_);
    if (filter_->is_dismissed) primary->on_dismissed();
    if (primary->dismissible_as() && !filter_->is_dismissed)
      filter_->dismissible_as = primary->dismissible_as();
  }
  kernel_->tell(*service_);
  service_->tick(now);
  stream_due_ = stream_->serve(now);
}

void Address::lead() {
  Primary& primary = *copy_.primary();
  const GatewayId id = address_stream_of(copy_.node().record());
  if (primary.term() != term_ + 1 || id != stream_id_) stop();
  if (!service_) {
    const auto found = primary.streams().live().find(id);
    const Stream inherited = found != primary.streams().live().end() ? found->second : Stream();
    kernel_.emplace(
        tcp::ModelKernel::Wire{[this](tcp::Packet packet) { queued_.push_back(std::move(packet)); },
                               [this] { is_claiming_ = true; }},
        cluster_.world.random.next(), now_);
    kernel_->captures_lost_percent = static_cast<int>(cluster_.shape.client_loss_percent);
    stream_.emplace(static_cast<AddressEnvironment&>(*this), copy_.node().record(), inherited);
    stream_->use(service_.emplace(*kernel_, *stream_, inherited.connections, kMss, now_));
    stream_id_ = id;
    filter_ = std::make_shared<FilterState>();
    receipt_.reset();
    generation_ = generation_of(copy_.node().record());
    ++streams_made_;
  }
  term_ = primary.term();
  is_attached_ = true;
  primary.attach(*stream_);
}

Time Address::write(Time now) {
  Primary* primary = copy_.primary();
  const bool must_attach = primary != nullptr && !primary->stopping() && !is_attached_;
  if (!service_) return must_attach ? now : Time::max();
  if (primary != nullptr) service_->set_lease(primary->lease_end());
  const bool may_listen = primary != nullptr && stream_->may_listen();
  if (!is_listening_ && (may_listen || stream_->may_start()) && cluster_.subnet->join(*this)) {
    is_listening_ = true;
    if (!stream_->may_start()) {
      cluster_.subnet->claim(machine());
      service_->listen(now);
      if (primary->fence().to_dismiss()) cluster_.subnet->dismiss(*primary->fence().to_dismiss(), *this);
    }
  }
  if (is_listening_ && !is_started_ && stream_->may_start()) {
    is_started_ = true;
    service_->start(now);
  }
  Time due = std::min(service_->tick(now), stream_due_);
  require(service_->take_rollbacks().empty() || cluster_.observer.forced(),
          "T5: a client had more output than its successor");
  flush();
  if (!is_started_ && stream_->may_start()) due = std::min(due, now + kRetryStartAfter);
  const bool may_commit =
      primary != nullptr && stream_->wants_commit(now) && primary->may_commit_connections();
  return must_attach || may_commit || stream_->has_work() ? now : due;
}

void Address::end_term(bool may_restart) {
  is_attached_ = false;
  if (!may_restart) stop();
}

void Address::stop() {
  is_started_ = false;
  if (std::exchange(is_listening_, false)) cluster_.subnet->leave(*this);
  service_.reset();
  stream_.reset();
  kernel_.reset();
  queued_.clear();
  is_claiming_ = false;
}

void Address::flush() {
  if (filter_->is_dismissed) {
    queued_.clear();
    is_claiming_ = false;
  }
  if (std::exchange(is_claiming_, false)) {
    cluster_.observer.on_releasing(term_, true);
    cluster_.subnet->claim(machine());
  }
  require(is_started_ || queued_.empty(), "T5: a successor spoke before it had started");
  for (const tcp::Packet& packet : std::exchange(queued_, {}))
    cluster_.subnet->send_to_client(packet, generation_);
  set_kernels_alarm();
}

void Address::set_kernels_alarm() {
  World& world = cluster_.world;
  if (kernel_->due() == Time::max()) return;
  const Time due = world.now() + machine().until(kernel_->due()) + 20us;
  if (due >= kernels_alarm_) return;
  world.after((kernels_alarm_ = due) - world.now(), [this, due] {
    if (due != kernels_alarm_) return;
    kernels_alarm_ = Time::max();
    if (!is_listening_) return;
    now_ = machine().clock();
    kernel_->tick();
    flush();
  });
}

void Address::receive(const tcp::Packet& packet) {
  now_ = machine().clock();
  kernel_->receive(packet);
  flush();
  copy_.handle([] {});
}

void Address::ask() {
  copy_.handle([this] {
    if (is_started_) service_->on_asked({});
  });
}

void Address::on_receipt(const Tenure& dismissed) {
  copy_.handle([=, this] { receipt_ = dismissed; });
}

void Address::resolve(ConnectionId dial, const std::string& destination) {
  const Step step = Reader(as_bytes(destination)).fixed<Reply>().step;
  Random& random = cluster_.world.random;
  copy_.post(random.between(100us, 20ms), [=, this, made = streams_made_, is_unknown = random.one_in(8)] {
    cluster_.observer.check_reply(step);
    if (!stream_ || made != streams_made_) return;
    stream_->on_resolved(dial, is_unknown ? tl::unexpected(Error{"no such name", EHOSTUNREACH})
                                          : Result<AddressStream::Peer>(Subnet::peer_of(dial)));
  });
}

void Address::warn(const std::string& text) { cluster_.world.trace("{}: {}", machine().name(), text); }

}  // namespace ccr::sim
