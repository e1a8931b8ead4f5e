#include "tests/sim/copy.h"

#include "codec/compress.h"
#include "tests/sim/cluster.h"

namespace ccr::sim {
namespace {

constexpr Duration kHangLimit = 1s;
constexpr uint64_t kMaxQueuedBytes = kMaxLogBytes + kMaxEntryBody;

}  // namespace

Copy::Copy(Cluster& cluster, Host& host, const Member& member, std::shared_ptr<Disk> disk, Record known,
           int64_t revision)
    : Endpoint(cluster.world, host.machine, cluster.switchboard, member.id),
      cluster_(cluster),
      observer_(cluster.observer),
      host_(host),
      facts_(observer_.facts(member.id)),
      disk_(std::move(disk)),
      link_(host.link),
      flow_(*link_, member.id) {
  facts_.member = member;
  Environment& environment = *this;
  Network& network = *this;
  node_ = std::make_unique<Node>(environment, network, member, std::move(known), revision);
  cluster.switchboard.listeners[member.id] = this;
  if (cluster.subnet && !disk_) address_.emplace(cluster, *this);
}

void Copy::kill() {
  if (!alive()) return;
  end();
  close_links();
  if (address_) address_->stop();
  cluster_.switchboard.listeners.erase(id());
  if (disk_) disk_->crash(world_.random);
  facts_.destroyed = !disk_ || !facts_.whole;
}

void Copy::discard(const std::string& reason) {
  note("discarded: " + reason);
  facts_.discarded = !facts_.destroyed;
  if (facts_.discarded) observer_.check_discard(facts_);
  kill();
  facts_.destroyed = true;
  observer_.check_second_copy();
}

void Copy::fail_storage(const std::string& reason, Refusal::Damage damage) {
  if (node_->replica() == nullptr) return;
  facts_.destroyed |= !disk_;
  node_->replica()->on_store_failed(reason, damage);
}

Time Copy::step(Time now) {
  ++cluster_.steps;
  if (address_) address_->read(now);
  if (Primary* leading = primary()) step_guest(*leading, now);
  Time due = node_->tick(now);
  if (Replica* replica = node_->replica(); replica != nullptr && replica->apply_released(now)) due = now;
  if (Primary* leading = primary()) {
    observe(*leading);
    if (world_.random.one_in(4)) check_status(*leading);
    const Time closes = pacing_.settle(*leading, *guest_, now);
    if (leading->stopping() || guest_->crash())
      due = std::min(due, leading->stopping() && !stopping_ ? now : next_run_);
    if (leading->has_room() && applied_.ends_epoch == 0) due = std::min(due, next_run_);
    due = std::min({due, next_timer_, std::max(next_run_, closes)});
  }
  if (Primary* leading = primary();
      leading != nullptr && leading->term() == node_->record().term && leading->released() != 0)
    observer_.on_note(facts_,
                      {node_->record().generation, leading->term(), leading->gateways().released_progress()});
  if (address_) due = std::min(due, address_->write(now));
  check_queues();
  if (!node_->discarded().empty()) offer_to_close(node_->discarded());
  return due;
}

void Copy::step_guest(Primary& primary, Time now) {
  observe(primary);
  if (now >= next_timer_) {
    guest_->fire_timer();
    next_timer_ = now + world_.random.between(1ms, cluster_.shape.timer_gap);
  }
  if (primary.stopping() && !std::exchange(stopping_, true))
    next_run_ = now + world_.random.between(0ms, 3ms);
  if (now < next_run_) return;
  if (primary.stopping()) {
    guest_.reset();
    const bool intact = !cluster_.shape.fragile_images || world_.random.one_in(2);
    facts_.destroyed = !intact || applied_.ends_epoch == 0;
    facts_.fenced_at = primary.term();
    if (address_) address_->end_term(!facts_.destroyed && primary.parting());
    node_->on_guest_stopped(intact, now);
    facts_.destroyed |= !node_->replica()->is_complete();
    return;
  }
  if (guest_->crash()) {
    ++cluster_.guest_crashes;
    return primary.on_crash(cluster_.shape.hides_culprits ? GuestCrash{"damaged"} : *guest_->crash(), now);
  }
  if (now < pacing_.settle(primary, *guest_, now) && applied_.ends_epoch != 0) return;
  if (!primary.has_room()) return;
  if (const std::optional<ToyGuest::Chunk> chunk = guest_->run(pacing_.most_events())) {
    primary.on_chunk({chunk->pages, chunk->output, chunk->ends_epoch, chunk->events_consumed});
    pacing_.on_chunk(*chunk, primary.log(), now);
    advance(primary.log().last(), chunk->pages);
    next_run_ = now + world_.random.between(50us, cluster_.shape.chunk_time);
  }
  if (guest_->hangs()) next_run_ = now + kHangLimit;
}

void Copy::advance(const Position& position, ByteView pages) {
  image_.apply(pages);
  observer_.on_entry(applied_, position, image_.step);
  applied_ = facts_.held = position;
  unreleased_.push_back(position);
  if (address_ && position == primary()->log().last())
    cluster_.subnet->on_entry(position, primary()->streams());
}

void Copy::observe(Primary& primary) {
  if (!inherited_progress_) {
    inherited_progress_ = primary.streams().progress();
    observer_.on_inherited(facts_, {node_->record().generation, primary.term(), *inherited_progress_});
  }
  while (applied_.index < primary.log().last().index) {  // the empty epochs that a primary closes by itself
    if (address_ && applied_.index + 1 == primary.log().last().index) {  // it may change connections
      advance(primary.log().last(), {});
      break;
    }
    std::vector<StreamUpdate> mark;  // all that such an entry may hold
    if (applied_.index >= primary.log().base().index)
      mark = Streams::decode(primary.log().entry(applied_.index + 1)).value();
    std::erase_if(mark, [](const StreamUpdate& update) {
      return update.gateway != kOutageMark && !(update.retire && update.gateway == orphan_of(update.slot));
    });
    const Bytes updates = Streams::encode_beside({}, mark, codec::Effort::kLight);
    advance(Entry::after(applied_, primary.term(), true, {}, updates).position, {});
  }
  require(applied_ == primary.log().last(), "promise 2: a primary's log does not match its image");
  std::optional<Position> released;
  for (; !unreleased_.empty() && unreleased_.front().index <= primary.released(); unreleased_.pop_front()) {
    released = unreleased_.front();
    if (address_) cluster_.subnet->on_release(*released);
  }
  if (released) observer_.on_release(facts_, *released, *inherited_progress_);
}

void Copy::check_status(const Primary& primary) {
  if (primary.presumed_status(now())) return;  // no report has that
  const Status::State state = primary.status(now()).state;
  if (state != Status::State::kHolding) {
    const auto is_served = [&](const auto& stream) {
      const Gateway* gateway = cluster_.find_gateway(stream.first);
      return gateway != nullptr && gateway->has_had_output() && gateway->takes(primary.term());
    };
    observer_.on_releasing(primary.term(),
                           address_ || std::ranges::any_of(primary.streams().live(), is_served));
  }
  if (state == Status::State::kProtected) observer_.check_protected(facts_, node_->record());
}

void Copy::check_queues() {
  const Replica* replica = node_->replica();
  const uint64_t bytes = replica != nullptr && replica->holding() ? replica->holding()->log.bytes()
                         : primary() != nullptr                   ? primary()->log().bytes()
                                                                  : 0;
  require(bytes <= 2 * kMaxQueuedBytes, "promise 4: {} queues {} bytes of entries", machine().name(), bytes);
}

void Copy::on_message(PeerId from, Lane lane, const Message& message) {
  if (const Facts& sender = observer_.facts(from);
      sender.bridge_base && std::holds_alternative<Open>(message))
    facts_.rolled_back |= sender.rolled_back && !observer_.holds_released(sender);
  const auto* hello = std::get_if<Hello>(&message);
  if (hello != nullptr && primary() != nullptr && hello->progress_term < primary()->term()) {
    facts_.told_of = std::max(facts_.told_of, hello->progress);
  }
  if (lane == Lane::kData) offered_ = now();
  const auto* append = std::get_if<Append>(&message);
  const size_t bytes = append == nullptr ? 1 : frame_bytes(message);
  if (cluster_.shape.ballast == 0 && (lane == Lane::kData || lane == Lane::kControl))
    flow_.on_message(message, observer_.facts(from).member.host == machine().name() ? 0 : bytes, now());
  if (append != nullptr && flow_.is_due_to_count(now())) flow_.on_early_packets(early_packets(from), now());
  node_->on_message(from, lane, message, now());
}

void Copy::on_link_lost(PeerId peer, Lane lane, Loss loss) { node_->on_link_lost(peer, lane, loss, now()); }

void Copy::send(PeerId to, Lane lane, const Message& message) {
  if (const auto* ack = std::get_if<Ack>(&message)) {
    observer_.check_ack(facts_, *ack);
    facts_.answered = world_.now();
  } else if (const auto* output = std::get_if<Output>(&message);
             output != nullptr && !output->events.empty()) {
    observe(*primary());
    const Gateway* gateway = cluster_.find_gateway(to);
    observer_.on_releasing(output->term, gateway != nullptr && gateway->takes(output->term));
    ByteView events = output->events.view();
    while (const std::optional<Event> event = take_event(events)) {
      if (!event->data.empty()) observer_.check_reply(Reader(event->data).fixed<Reply>().step);
    }
  }
  Endpoint::send(to, lane, message);
}

void Copy::on_lookup(const Result<Lookup>& lookup) {
  if (world_.traces(Trace::kMessages) && (!lookup || lookup->state == Lookup::State::kUnsealed))
    world_.trace("    {} {} has no record: {}", machine().name(), id(),
                 lookup ? "it is unsealed" : lookup.error().message);
  if (lookup && primary() == nullptr) facts_.told_of = std::max(facts_.told_of, lookup->floor);
  node_->on_lookup(lookup, now());
}

Etcd::Reply Copy::sealing() {
  return cluster_.notaries.sealing(*this, node_->record(), node_->sealing_id(now()),
                                   std::bind_front(&Copy::on_lookup, this));
}

void Copy::lookup() { cluster_.etcd.lookup(*this, sealing()); }

void Copy::swap(const Record& record, int64_t expected_revision) {
  cluster_.etcd.swap(*this, record, expected_revision, sealing());
}

NotaryHealth Copy::notary_health(const Notary& notary) { return cluster_.notaries.health(host_, notary); }

std::vector<Notary> Copy::spread_notaries(const Record& record) {
  return cluster_.notaries.spread(host_, record);
}

std::vector<Notary> Copy::spare_notaries(const Record& record) {
  return cluster_.notaries.spares(host_, record);
}

void Copy::send_note(const Notary& to, const NoteRequest& note, bool is_awaited) {
  const Notaries::Answer answer = [this, mark = note.mark](const Result<Signature>& signature) {
    if (signature) node_->on_noted(mark, *signature, now());
  };
  cluster_.notaries.note(*this, to, note, is_awaited ? answer : nullptr);
}

void Copy::ask_after_witness(const Member& witness) {
  const bool is_lost =
      cluster_.host_named(witness.host).answers(machine()) && observer_.facts(witness.id).destroyed;
  if (is_lost)
    post(world_.random.between(1ms, 20ms), [this, id = witness.id] { node_->on_witness_lost(id, now()); });
}

void Copy::raise_floor(uint64_t generation, uint64_t progress) {
  cluster_.etcd.raise_floor(*this, generation, progress);
}

Ticket Copy::write(Disk::Write write) {
  const Ticket ticket = disk_->write(std::move(write));
  sync_soon();
  return ticket;
}

Duration Copy::sync_time() {
  if (host_.disk_stalls > 0) return 50ms;
  return machine().disk_time + world_.random.between(100us, cluster_.shape.sync_time);
}

void Copy::sync_soon() {
  if (!disk_->dirty() || std::exchange(syncing_, true)) return;
  post(sync_time(), [this] {
    if (host_.disk_full) {
      fail_storage("its disk is full");
      return reopen_once_there_is_room();
    }
    syncing_ = false;
    if (host_.disk_stalls == 0) {
      const Ticket durable = disk_->sync(world_.random);
      if (Replica* replica = node_->replica()) replica->on_stored(durable);
    }
    if (world_.random.one_in(8)) disk_->merge_through(applied_.index);
    sync_soon();
  });
}

void Copy::reopen_once_there_is_room() {
  post(1s, [this] {
    if (host_.disk_full || (host_.log_full && now() - offered_ < 1s)) return reopen_once_there_is_room();
    kill();
    if (!facts_.destroyed) cluster_.reopen(host_, disk_);
  });
}

void Copy::remember(const Record& record) {
  if (disk_) write(record);
}

Ticket Copy::store_term(Term term) {
  if (disk_) return write(Disk::Fence{term});
  facts_.fenced_at = term;
  return 0;
}

Ticket Copy::store_entry(const Entry& entry) {
  if (disk_ && host_.log_full) {
    fail_storage("its disk is full");
    reopen_once_there_is_room();
    return UINT64_MAX;
  }
  if (disk_) return write(entry);
  facts_.held = stored_.emplace_back(entry.position);
  return 0;
}

Ticket Copy::store_truncation(Index keep_through) {
  require(keep_through >= applied_.index, "R5: an applied entry was dropped");
  if (disk_) return write(Disk::Truncation{keep_through});
  stored_.resize(keep_through - applied_.index);
  facts_.held = stored_.empty() ? applied_ : stored_.back();
  return 0;
}

void Copy::apply(const Entry& entry) {
  if (disk_) {
    if (entry.position.ends_epoch != 0) disk_->release(applied_ = entry.position);
    return;
  }
  require(entry.follows(applied_), "R5: entry {} was applied out of order", entry.position.index);
  image_.apply(entry.read_back()->pages());
  applied_ = entry.position;
  stored_.pop_front();
}

bool Copy::retain(uint64_t bytes) { return bytes <= host_.spare_bytes; }

Credit Copy::credit() {
  const Credit& most = cluster_.shape.credit;
  if (host().is_backlogged) return {most.bytes_per_second, 0};
  if (cluster_.shape.ballast != 0) return most;
  const Credit granted = flow_.credit(node_->self().role);
  return {std::min(granted.bytes_per_second, most.bytes_per_second),
          std::min(granted.window_bytes, most.window_bytes)};
}

Readiness Copy::readiness() {
  facts_.ready = facts_.whole && (disk_ || now() >= ready_at_);
  if (facts_.ready && (host_.has_slow_share || flow_.is_slow())) return Readiness::kSlowLink;
  if (facts_.ready && !disk_ && (!host_.can_write() || machine().disk_time >= kLogIsSlowAfter))
    return Readiness::kNoLog;
  return facts_.ready ? Readiness::kReady : Readiness::kNoGuest;
}

void Copy::run_guest() {
  observer_.on_resume(facts_, applied_, image_.step, image_.seal == image_.sum());
  guest_ = std::make_unique<ToyGuest>(world_.random, observer_, image_, cluster_.shape.ballast,
                                      cluster_.shape.event_bytes, cluster_.shape.ring_events);
  if (address_) guest_->take_bytes();
  pacing_ = GuestPacing(cluster_.shape.ballast == 0);
  stored_.clear();
  unreleased_.clear();
  inherited_progress_.reset();
  stopping_ = false;
  next_run_ = next_timer_ = now() + world_.random.between(1ms, 20ms);
}

void Copy::note(const std::string& event) {
  ++cluster_.events[event];
  world_.trace("{} {}: {}", machine().name(), id(), event);
}

}  // namespace ccr::sim
