// A Copy's life and its event loop.
#include "copy/copy.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/hash.h"
#include "base/memory_limit.h"
#include "channel/open_connections.h"
#include "control/client.h"
#include "copy/timer.h"
#include "notary/roster.h"

#include "copy/conversion.h"

namespace ccr::copy {
namespace {

protocol::Refusal::Damage damage_of(const Error& failure, bool is_on_disk) {
  using enum protocol::Refusal::Damage;
  if (is_on_disk) return witness::is_loss(failure) ? kLost : kNone;
  return codec::is_failed_check(failure.message) ? kFailedCheck : kNone;
}

bool has_working_disk(protocol::Primary& primary, Time now) {
  return std::ranges::any_of(primary.replicas().followers(), [&](const protocol::Follower& one) {
    return one.recorded && one.member().role == protocol::Role::kWitness && one.within_lease(now) &&
           now - one.progressed() < protocol::kLease;
  });
}

bool may_restart(const protocol::Primary& stopped, bool is_intact) {
  return is_intact && stopped.parting() && stopped.log().last().ends_epoch != 0;
}

// A standby learns of this process's death when its port closes. Linux closes a dying process's descriptors
// from the highest down, so freeing an image, at 20 to 220 ms a GiB, would come first. But a file that is
// only mapped is closed after them all. Without this mapping a failover is only slower.
Result<Mapping> pin_past_sockets(const image::Image& image) {
  const Fd reopened = CCR_TRY(open_file(fmt::format("/proc/self/fd/{}", image.fd()), O_RDWR));
  return Mapping::map(reopened.get(), kPageSize);
}

}  // namespace

Copy::Copy(Services& services, protocol::Spec spec, const protocol::Member& member)
    : services_(services),
      spec_(std::move(spec)),
      member_(services.keeper.housed_here(member)),
      peers_(loop_, services.security, member_.id,
             {std::bind_front(&Copy::on_message, this),
              [this](protocol::PeerId peer, protocol::Lane lane, protocol::Loss loss) {
                if (lane == protocol::Lane::kGateway) tenure_.waits.on_link_lost(peer);
                node_->on_link_lost(peer, lane, loss, Clock::now());
              }},
             &services.prober),
      spill_(services.data, [this] { return spare_memory(); }) {}

Copy::~Copy() = default;

// Half of what no image has claimed, and no more than a sound epoch needs.
uint64_t Copy::spare_memory() const {
  constexpr uint64_t kForTheHost = 64 * kMiB;  // a cgroup's limit covers its buffers too
  const uint64_t capacity =
      std::min(services_.memory.capacity(), std::max(memory_limit(), kForTheHost) - kForTheHost);
  return std::min((capacity - std::min(capacity, services_.memory.used())) / 2, 2 * spec_.image_bytes + kGiB);
}

void Copy::make_node(std::optional<protocol::Record> known, int64_t revision) {
  if (!known) known = protocol::Record{.spec = spec_, .version = 0, .term = 0};
  protocol::Environment& environment = *this;
  protocol::Member self = member_;
  if (disk_ != nullptr) self.boot = random_id();  // W1: its files may have gone back while they were closed
  node_ = std::make_unique<protocol::Node>(environment, peers_, std::move(self), std::move(*known), revision);
  peers_.join(services_.local_network, member_.address);
  peers_.use(&services_.beats);
}

void Copy::use_memory(std::shared_ptr<image::Image> image) {
  image_pin_ = pin_past_sockets(*image).value_or(Mapping());
  auto storage = std::make_unique<MemoryStorage>(services_, spec_, std::move(image));
  memory_ = storage.get();
  storage_ = std::move(storage);
  if (spec_.has_address()) address_.emplace(services_, loop_, spec_, std::bind_front(&Copy::note, this));
}

Result<> Copy::start_guest(std::shared_ptr<image::Image> image, const std::string& files_hash) {
  use_memory(std::move(image));
  CCR_TRY(memory_->inspect_program());
  const Fd files = CCR_TRY(open_files(services_, files_hash));
  channel::GuestOptions options = memory_->guest_options();
  options.files_fd = files.get();
  auto guest = CCR_TRY(channel::GuestProcess::start(options, spec_.argv));
  driver_ =
      std::make_unique<GuestDriver>(services_, loop_, spec_, spill_, memory_->image(), std::move(guest));
  return {};
}

void Copy::lead(const protocol::Lookup& created, protocol::Streams streams) {
  make_node(created.record, created.revision);
  node_->start_as_first_primary(Clock::now(), std::move(streams));
}

Result<> Copy::start_standby(std::shared_ptr<image::Image> image, image::Lineage lineage) {
  old_lineage_ = std::move(lineage);
  use_memory(std::move(image));
  CCR_TRY(memory_->prepare_to_fill());
  make_node();
  node_->start_empty(Clock::now());
  return {};
}

Result<> Copy::start_restore(std::shared_ptr<image::Image> image, const protocol::Member& source) {
  use_memory(std::move(image));
  make_node();
  rejoin_.distrust();  // it cannot know what `ccr verify` has found
  node_->start_restoring(source, Clock::now());
  return {};
}

Result<> Copy::start_witness(std::shared_ptr<witness::Store> store,
                             const std::optional<witness::Recovered>& recovered) {
  if (recovered && recovered->record)
    services_.keeper.on_witness_record(member_.id, *store, *recovered->record);
  auto storage = std::make_unique<DiskStorage>(services_.scrubber, loop_, std::move(store), !recovered);
  disk_ = storage.get();
  storage_ = std::move(storage);
  make_node(recovered ? recovered->record : std::nullopt);
  if (recovered) {
    node_->set_origin(recovered->member);
    node_->start_from_disk(recovered->term, recovered->base, recovered->entries, Clock::now());
  } else {
    node_->start_empty(Clock::now());
  }
  return {};
}

Result<> Copy::start_handback(const witness::OpenedBridge& bridge) {
  storage_ = std::make_unique<DiskStorage>(services_.scrubber, loop_, bridge.store, false);
  bridge_reader_ = bridge.reader;
  make_node(bridge.recovered.record);
  node_->set_origin(bridge.recovered.member);
  node_->start_handing_back(bridge.summary, Clock::now());
  return {};
}

std::optional<std::string> Copy::run() {
  Time due = Clock::now();
  services_.pollers.run(loop_, [&](net::Polling polling) -> std::optional<net::Pollers::Next> {
    if (driver_) driver_->set_polling(polling);
    peers_.expect_turn_by(loop_.woke_at());
    earliest_tick_ =
        slack_.on_wake(due, loop_.woke_at(), services_.pollers.has_crowd() && !entries_.is_thick());
    const Time was_due = std::exchange(due, node_ ? step(Clock::now()) : Time::max());
    peers_.expect_turn_by(std::max(due, loop_.woke_at()));
    stalls_.on_turn(spec_.name, was_due, loop_.woke_at(), Clock::now());
    if (node_ && discarded_.empty() && !node_->discarded().empty()) consider_closing(node_->discarded());
    if (leaving_ || !discarded_.empty()) return std::nullopt;
    return {{due, polling_wish(), driver_ ? driver_->boost(loop_.woke_at()) : 0}};
  });
  if (address_ && node_ && node_->is_deleted()) address_->reset_clients(Clock::now());
  return discarded_.empty() ? std::nullopt : std::optional(discarded_);
}

net::Polling Copy::polling_wish() const {
  if (driver_) return driver_->affords_polling() ? net::Polling::kWithGuest : net::Polling::kNo;
  return entries_.is_thick() ? net::Polling::kYes : net::Polling::kNo;
}

// A whole replica or a bridge stays open until the host has settled its fate, so that `ccr recover --force`
// finds it.
void Copy::consider_closing(std::string reason) {
  const bool is_of_use = is_bridge() || (node_->replica() != nullptr && node_->replica()->is_complete());
  if (!is_of_use) return discard(std::move(reason));
  node_->reprieve(Clock::now());
  in_background([&keeper = services_.keeper, id = member_.id,
                 record = node_->record()] { return keeper.would_delete(id, record); },
                [this, reason = std::move(reason)](bool is_superseded) {
                  if (is_superseded) discard(reason);
                });
}

void Copy::look_at_disks(Time now) {
  notary::Roster& roster = services_.notaries.roster();
  const uint64_t listings = roster.listings();
  if (std::exchange(listings_seen_, listings) == listings && now < next_look_at_disks_) return;
  next_look_at_disks_ = now + 500ms;
  // A witness's host needs to know only that there is another disk, to tell whoever restores from it.
  if (memory_ == nullptr && roster.disk_variety() == directory::DiskVariety::kDisks) return;
  shared_disks_ = roster.shared_disks(node_->record());
}

// The order is that of a reply's path: what others wait for goes out before anything is tidied.
Time Copy::step(Time now) {
  claimed_ &= node_->record().handed_over.empty();
  if (node_->primary() != nullptr) node_->primary()->set_claimed(claimed_);
  look_at_disks(now);
  if (protocol::Replica* replica = node_->replica()) {
    if (disk_ != nullptr) disk_->set_replaceable(replica->is_following(now));
    if (replica->is_following(now)) restore_obstacle_.clear();
    tend_doubt(*replica, now);
    if (const Result<protocol::Ticket> stored = storage_->stored()) {
      replica->on_stored(*stored);
    } else {
      replica->on_store_failed(stored.error().message, damage_of(stored.error(), disk_ != nullptr));
    }
    if (const std::string why = memory_ != nullptr ? memory_->take_parking_failure() : ""; !why.empty())
      replica->step_aside(why);
    const bool was_backlogged =
        std::exchange(backlogged_, storage_->backlogged() || replica->lag(now) > protocol::kMaxApplyLag);
    if (was_backlogged && !backlogged_) replica->on_more_credit();
  }
  if (address_) read_address(now);
  const bool had_messages = std::exchange(has_messages_, false);
  if (had_messages && driver() != nullptr && driver_->has_chunk()) {
    // Encoding takes a while, and neither released replies nor the guest's input wait for it.
    node_->tick(now);
    driver_->flush_input();
    loop_.flush();
    if (address_) address_->write(*node_, now);
  }
  if (GuestDriver* running = driver()) {
    running->take_chunks(*primary(), now);
    if (!had_messages && node_->rests() && running->counters().in_callback)
      primary()->lull().disturb();  // it may hang
    now = Clock::now();             // replicas tell the queue on their link from the time on an entry
  }
  Time due = node_->tick(now, earliest_tick_);
  if (node_->would_take_over() && memory_ != nullptr) services_.repair_turns.on_takeover(member_.id, now);
  tend_succession(now);
  if (protocol::Primary* leading = primary()) due = std::min(due, step_guest(*leading, now));
  loop_.flush();
  if (address_) due = std::min(due, address_->write(*node_, now));
  if (protocol::Replica* replica = node_->replica(); replica != nullptr && replica->apply_released(now))
    due = now;
  if (const protocol::Primary* leading = primary()) watch_waits(*leading, now);
  tend_images(now);
  tend_rest(now);
  return std::min({due, storage_->work(now), await_room(now)});
}

void Copy::read_address(Time now) {
  if (address_->read(*node_, now) && driver_) driver_->on_own_input(now);
  if (const protocol::AddressStream* stream = address_->stream())
    tenure_.waits.on_own_input(address_->stream_id(), stream->input_end(), now);
}

// A store's error is final, so its witness starts again from its files, as after a crash (R8). If its disk
// has filled, it first waits for room, or for its primary to end.
Time Copy::await_room(Time now) {
  if (disk_ == nullptr || disk_->stored()) return Time::max();
  if (next_room_check_ && now < *next_room_check_) return *next_room_check_;
  if (next_room_check_ && (!disk_->awaits_room(now) || services_.disk_has(kLeastFreeDisk)))
    leaving_ = must_reopen_ = true;
  return next_room_check_.emplace(now + kAwaitRoomInterval);
}

Time Copy::step_guest(protocol::Primary& primary, Time now) {
  if (!driver_) {
    if (loan_) return now + kProgramPollInterval;
    if (!memory_->caught_up()) return now;
    if (node_->record().crash.timer_cancelled_in == primary.term()) cancel_timer_once(primary);
    Result<std::unique_ptr<channel::GuestProcess>> guest = memory_->resume_guest();
    if (!guest) {  // the image may be the last one
      if (!primary.stopping()) primary.stop("its guest could not be resumed: " + guest.error().message);
      end_term(primary, memory_->stored().has_value(), now);
      return now;
    }
    if (!*guest) return now + kProgramPollInterval;
    (*guest)->set_generation(generation_of(node_->record()));
    driver_ =
        std::make_unique<GuestDriver>(services_, loop_, spec_, spill_, memory_->image(), std::move(*guest));
    if (resync_) resync_->window().attach(*driver_);
    return now;
  }
  if (primary.stopping()) {
    const std::optional<bool> intact = driver_->finish();
    if (!intact) return driver_->has_chunk() ? now : now + 200us;
    if (primary.parting() && primary.parting()->crash.count > node_->record().crash.count) last_crash_ = now;
    if (resync_) pause_resync(primary, *intact);
    lent_window_.reset();
    driver_.reset();
    end_term(primary, *intact, now);
    return now;
  }
  if (next_resync_) begin_resync();
  if (resync_ && resync_->target().role == protocol::Role::kWitness && !has_working_disk(primary, now))
    resync_->hurry();
  if (now >= tenure_.next_count) count_sent(now);
  driver_->use_settings(node_->record().spec);
  return driver_->settle(primary, now);
}

void Copy::end_term(protocol::Primary& primary, bool is_intact, Time now) {
  if (address_) address_->end_term(may_restart(primary, is_intact));
  node_->on_guest_stopped(is_intact, now);
}

std::optional<std::vector<ConnectionId>> Copy::open_connections() {
  if (!driver_) return std::nullopt;
  return channel::read_open_connections(image()->fd(), memory_->program(), spec_.heap_bytes)
      .value_or(std::vector<ConnectionId>());
}

// The change is an epoch like any other. If it is lost with this host, the timer halts the workload again.
void Copy::cancel_timer_once(protocol::Primary& primary) {
  if (std::exchange(tenure_.timer_cancelled, true)) return;
  const Result<Bytes> pages =
      read_file(memory_->guest_options().program, control::kMaxProgramSize)
          .and_then([&](const Bytes& program) { return cancel_timer(*image(), program, spec_); });
  if (pages) primary.on_chunk({.pages = *pages, .ends_epoch = true});
  note(pages ? "cancelled the timer" : "could not cancel the timer: " + pages.error().message);
}

void Copy::begin_resync() {
  if (lent_window_ && node_->succession() != nullptr)
    node_->succession()->give_up("a replica had to be replaced meanwhile");
  lent_window_.reset();
  auto [target, start] = *std::exchange(next_resync_, std::nullopt);
  const auto on_end = [this, id = target.id](const Result<>& result) {
    const Time now = Clock::now();
    if (primary() != nullptr) count_sent(now);
    if (const resync::Progress sent = resync_->progress(); result && sent.is_narrowed) {
      spdlog::info("{}: sent {} of its {} pages to {}, which had the rest", spec_.name,
                   sent.total_bytes / kPageSize, image()->resident_bytes() / kPageSize,
                   describe(resync_->target()));
    }
    resync_.reset();
    services_.repair_turns.end(member_.id);
    node_->on_resynced(id, result, now);
  };
  tenure_.counted_bytes.erase(0);
  resync::SenderOptions options{.is_urgent = !has_working_disk(*primary(), Clock::now())};
  if (target.role == protocol::Role::kStandby) options.lineage = lineage_for_resync();
  resync_ = std::make_unique<OutgoingResync>(services_, mailbox(), *driver_, memory_->image(),
                                             std::move(target), std::move(start), std::move(options), on_end);
}

// It goes on if the guest restarts here, and the node cancels it otherwise.
void Copy::pause_resync(protocol::Primary& primary, bool is_intact) {
  const Result<> paused = may_restart(primary, is_intact) ? resync_->window().detach(primary)
                                                          : fail("the guest will not restart here");
  if (paused) return;
  const protocol::CopyId target = resync_->target().id;
  resync_.reset();
  node_->on_resynced(target, paused, Clock::now());
}

void Copy::on_message(protocol::PeerId from, protocol::Lane lane, const protocol::Message& message,
                      size_t bytes) {
  const Time now = Clock::now();
  has_messages_ = true;
  flow_.on_message(message, bytes, now);
  if (const auto* append = std::get_if<protocol::Append>(&message)) {
    entries_.on_work(now);
    if (flow_.is_due_to_count(now)) flow_.on_early_packets(peers_.early_packets(from), now);
    if (append->digest) storage_->mark_digest(append->entry.position.index, now);
  }
  if (const auto* input = std::get_if<protocol::Input>(&message); input != nullptr && driver() != nullptr) {
    if (const auto cadence = driver_->on_input(from, *input, now)) peers_.send(from, lane, *cadence);
  }
  if (const auto* beat = std::get_if<protocol::Heartbeat>(&message)) rejoin_.on_heartbeat(*beat);
  if (lane == protocol::Lane::kData && disk_ != nullptr) disk_->on_entries_offered(now);
  if (lane == protocol::Lane::kGateway && primary() != nullptr) tenure_.waits.on_message(from, message, now);
  node_->on_message(from, lane, message, now);
}

void Copy::accept(const nlohmann::json& hello, net::Incoming incoming) {
  if (!node_) return;  // its record exists a moment before it leads, and a refusal would say that it is gone
  try {
    const std::string purpose = hello.at("purpose");
    if (purpose == kResyncPurpose)
      return accept_resync(
          {hello.value("host", "") == member_.host, hello.value("urgent", false), old_lineage_},
          std::move(incoming));
    if (purpose == kRestorePurpose)
      return accept_restore(RestoreRequest::from_hello(hello), std::move(incoming));
    if (purpose == kRenewalPurpose) return accept_renewal(hello.at("witness"), std::move(incoming));
    if (purpose == kReturningPurpose) {
      rejoin_.expect(hello.at("member"), Clock::now());
      return void(net::BlockingLink::accept(std::move(incoming)));
    }
    if (purpose == kReservePurpose) {
      const image::HugeRun run{hello.at("first"), hello.at("count")};
      return services_.workers.start(
          [link = net::BlockingLink::accept(std::move(incoming)), sink = storage_->sink(), run]() mutable {
            serve_reservation(std::move(link), sink.get(), run);
          });
    }
    const auto greeting = peers::Greeting::from_json(hello);
    peers_.accept(greeting, std::move(incoming));
  } catch (const nlohmann::json::exception&) {
    return;  // dropping it closes the link
  }
}

void Copy::accept_resync(ResyncTerms terms, net::Incoming incoming) {
  std::shared_ptr<image::BlockSink> sink = storage_->sink();
  if (!sink || node_->replica() == nullptr || node_->replica()->is_complete()) {
    return incoming.refuse("this copy is not waiting for a resync");
  }
  services_.workers.start([&services = services_, link = net::BlockingLink::accept(std::move(incoming)), sink,
                           terms = std::move(terms), pages = spec_.image_bytes / kPageSize,
                           mailbox = mailbox(), &node = *node_]() mutable {
    receive_resync(services, std::move(link), terms, *sink, pages, mailbox, node);
  });
}

}  // namespace ccr::copy
