#include "protocol/streams/gateway_stream.h"

#include <algorithm>

#include "protocol/record/legacy.h"
#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr size_t kMaxBatch = 128 * kKiB;
constexpr uint64_t kConfirmEvery = 256 * kKiB;
constexpr Duration kImpatientAfter = 100ms;  // with input unanswered
constexpr Duration kComplainAfter = 300ms;
constexpr Duration kProvenAfter = 200ms;  // from a Welcome; the second keepalive is answered later
// Each Hello has the primary resend its unconfirmed output, which a full link cannot bear often.
constexpr Duration kRepeatHelloAfter = 2s;

// Until a copy takes up a recovered record, none may know of it, and a second recovery could not exceed it.
bool is_in_use(const Record& record) { return record.primary.id != 0 && !record.is_objection(); }

// A forced recovery outranks all that came before it, though it may not have seen the last version or term.
bool outranks(const Record& one, const Record& other) { return rank_of(one) > rank_of(other); }
bool has_later_term(const Record& one, const Record& other) {
  return std::pair(generation_of(one), one.term) > std::pair(generation_of(other), other.term);
}

}  // namespace

GatewayStream::Saved GatewayStream::Saved::fresh(GatewayId id, Record listed) {
  listed.term = listed.version = 0;
  return {id, std::move(listed)};
}

GatewayStream::GatewayStream(GatewayEnvironment& environment, Network& network, GatewayId id,
                             const Record& listed, Time now)
    : GatewayStream(environment, network, Saved::fresh(id, listed), now) {
  on_listed(listed, now);
}

GatewayStream::GatewayStream(GatewayEnvironment& environment, Network& network, const Saved& saved, Time now)
    : environment_(environment),
      network_(network),
      id_(saved.id),
      record_(saved.record.version != 0 ? saved.record
                                        : Record{.spec = saved.record.spec, .version = 0, .term = 0}),
      term_(record_.term),
      listed_(saved.record),
      listed_at_(now),
      heard_(now),
      waiting_since_(now),
      served_(now),
      lead_since_(now) {
  progress_ = saved.progress;
  progress_term_ = saved.progress_term;
  next_connection_ = saved.next_connection;
  output_received_ = saved.output_received;
  input_ = StreamBuffer(saved.input_begin);
  for (const Blob& piece : saved.input) input_.push(piece);
}

GatewayStream::Saved GatewayStream::save() {
  seal_batch();
  Saved saved{id_,
              record_.version != 0 ? record_ : Saved::fresh(id_, listed_).record,
              progress_,
              progress_term_,
              next_connection_,
              output_received_,
              input_.begin()};
  for (uint64_t offset = input_.begin(); offset < input_.end(); offset += saved.input.back().size())
    saved.input.push_back(input_.piece_at(offset));
  return saved;
}

ConnectionId GatewayStream::open(const Arrival& arrival) {
  const ConnectionId connection = next_connection_++;
  CCR_CHECK(connection < kOutboundBit);
  Bytes data;
  arrival.write(data);
  push({EventKind::kOpen, connection, data});
  return connection;
}

void GatewayStream::push(const Event& event) {
  append_event(batch_, event);
  if (batch_.size() >= kMaxBatch) seal_batch();
}

void GatewayStream::seal_batch() {
  if (batch_.empty()) return;
  input_.push(Blob::copy_of(batch_));
  batch_.clear();
}

// Those of both records. A copy that has moved is sought where the later one has it (R13).
std::vector<Member> GatewayStream::copies(const Record& sealed) const {
  const bool prefers_listed = outranks(listed_, sealed);
  std::vector<Member> all = (prefers_listed ? listed_ : sealed).members();
  for (const Member& copy : (prefers_listed ? sealed : listed_).members()) {
    if (std::ranges::count(all, copy.id, &Member::id) == 0) all.push_back(copy);
  }
  return all;
}

// The copies that could name the primary's successor.
std::vector<Member> GatewayStream::bystanders() const {
  std::vector<Member> members = copies(record_);
  std::erase_if(members, [&](const Member& copy) { return copy.id == record_.primary.id; });
  return members;
}

void GatewayStream::disconnect_unnamed(const Record& old) {
  for (const Member& copy : old.members()) {
    if (!record_.names(copy.id) && !listed_.names(copy.id)) network_.disconnect(copy.id);
  }
}

// Whether etcd names a successor of the primary.
bool GatewayStream::has_lead() const {
  return listed_.primary.id != 0 && listed_.primary.id != record_.primary.id &&
         has_later_term(listed_, record_);
}

const Record& GatewayStream::last_sealed() const {
  return !record_.has_notaries() && outranks(last_sealed_in_etcd_, record_) ? last_sealed_in_etcd_ : record_;
}

bool GatewayStream::is_etcd_behind() const {
  return listed_.version != 0 && (outranks(last_sealed(), listed_) || has_later_term(last_sealed(), listed_));
}

void GatewayStream::on_message(PeerId from, const Message& message, Time now) {
  if (!std::holds_alternative<Rest>(message) && !std::holds_alternative<Answer>(message) &&
      (rest_ != RestState::kAwake || !std::holds_alternative<Output>(message)))
    end_rest();
  std::visit(Overloaded{
                 [&](const Roster& roster) { on_roster(roster.record, now); },
                 [&](const Welcome& welcome) { on_welcome(from, welcome, now); },
                 [&](const Answer&) { standby_check_.on_answer(from); },
                 [&](const Output& output) {
                   if (link_holds_ && from == primary_ && output.term == term_) on_output(output, now);
                 },
                 [&](const Rest& rest) {
                   if (!connected_ || from != primary_ || rest.term != term_) return;
                   heard_ = now;
                   if (rest_ == RestState::kOffered) rest_ = RestState::kAsleep;
                 },
                 [&](const Refusal& refusal) {
                   if (refusal.cause == Refusal::Cause::kRetired && refusal.term >= term_) {
                     start_over(refusal.reason, now);
                   }
                 },
                 [](const auto&) {},
             },
             message);
}

void GatewayStream::on_welcome(PeerId from, const Welcome& welcome, Time now) {
  // A primary sends its record first, so the term is known by now.
  if (welcome.term != term_ || from != record_.primary.id || connected_) return;
  if (welcome.input_offset < input_.begin() || welcome.input_offset > input_.end()) return;
  on_served(now);
  forget_deposed();
  environment_.accepted(term_, record_.primary);
  connected_ = link_holds_ = confirms_at_once_ = true;
  next_hello_ = now;
  primary_ = from;
  proof_ = proof_for(welcome, now);
  last_welcome_ = welcome;
  welcomed_ = now;
  input_sent_ = welcome.input_offset;
  heard_ = waiting_since_ = now;
  sent_ = {};
}

GatewayStream::Proof GatewayStream::proof_for(const Welcome& welcome, Time now) const {
  Proof proof;
  if (welcome.term != last_welcome_.term) return proof;
  if (welcome.input_offset == last_welcome_.input_offset && input_sent_ > welcome.input_offset)
    proof.input_released = welcome.input_offset + 1;
  if (heard_ < welcomed_ + kProvenAfter) proof.heard = now + kProvenAfter;
  return proof;
}

void GatewayStream::on_output(const Output& output, Time now) {
  if (output.offset > output_received_) {
    connected_ = false;
    return;
  }
  connected_ = true;  // after a silence, the Welcome may stand behind seconds of output
  heard_ = waiting_since_ = now;
  const bool releases_input = output.input_released > input_.begin();
  if (releases_input || output.offset + output.events.size() > output_received_) on_served(now);
  input_.drop_before(std::min(output.input_released, input_sent_));
  if (output.progress > progress_) {
    progress_ = output.progress;
    progress_term_ = term_;
  }
  ByteView events = output.events.view();
  events = events.subspan(std::min<uint64_t>(output_received_ - output.offset, events.size()));
  while (std::optional<Event> event = take_event(events)) {
    output_received_ += event->encoded_size();
    event->connection &= kLocalConnectionMask;
    if (event->kind != EventKind::kMulticast) {
      environment_.deliver(*event);
    } else {
      expand_multicast(event->data, [this](const Event& one) { environment_.deliver(one); });
    }
  }
  if (!output.events.empty() && std::exchange(confirms_at_once_, false)) sent_ = {};
  if (releases_input) others_progress_ = output.progress - output.input_released - output_received_;
}

void GatewayStream::on_served(Time now) { served_ = lead_since_ = now; }

// Behind a full link it may complain before each reply, and new handshakes would take the room of entries.
void GatewayStream::leave_bystanders(Time now) {
  if (now < next_complaint_ + kStrainFor || !std::exchange(has_complained_, false)) return;
  for (const Member& copy : bystanders()) {
    if (copy.id != standby_check_.target()) network_.disconnect(copy.id);
  }
}

void GatewayStream::on_link_lost(PeerId peer, Lane lane, Loss loss) {
  if (lane == kInquiryLane) return;
  end_rest();
  if (loss == Loss::kGone) gone_.insert(peer);
  if (peer != primary_) return;
  connected_ = false;
  if (std::exchange(link_holds_, false)) next_hello_ = {};
}

void GatewayStream::on_listed(const Record& listed, Time now) {
  if (listed.spec.id != record_.spec.id) return;
  const Record old = std::exchange(listed_, listed);
  disconnect_unnamed(old);
  if (!listed.has_notaries() && is_in_use(listed) && !is_etcd_behind()) last_sealed_in_etcd_ = listed;
  etcd_went_back_ = is_etcd_behind() || are_forks(record_, listed_);
  if (listed != old) next_veto_ = now + kComplainAfter;
  if (listed.term == old.term && listed.primary.id == old.primary.id) return;
  listed_at_ = lead_since_ = next_lead_hello_ = now;
  if (has_later_term(listed, record_)) next_hello_ = now;
}

void GatewayStream::on_roster(const Record& record, Time now) {
  if (record.spec.id != record_.spec.id || !outranks(record, record_) || has_later_term(record_, record))
    return;
  if (!is_in_use(record)) return;
  const Record old = std::exchange(record_, record);
  disconnect_unnamed(old);
  gone_.clear();
  if (has_later_term(record, old)) {
    if (!deposed_ && old.primary.id != 0 && !record_.names(old.primary.id)) deposed_ = old.primary;
    next_notice_ = now + kReachCheckInterval;
    term_ = record.term;
    connected_ = link_holds_ = false;
    next_hello_ = now;
  }
  if (old.version != 0 && generation_of(record) != generation_of(old)) {
    progress_ = 0;
    start_over("the workload was recovered by force", now);
  }
}

void GatewayStream::start_over(const std::string& reason, Time now) {
  for (const Member& copy : copies(record_)) network_.disconnect(copy.id);
  forget_deposed();
  id_ = environment_.random_id();
  batch_.clear();
  input_ = StreamBuffer();
  input_sent_ = output_received_ = output_confirmed_ = 0;
  last_welcome_ = {};
  connected_ = link_holds_ = false;
  next_hello_ = heard_ = waiting_since_ = now;
  environment_.reset(id_, reason);
}

Time GatewayStream::tick(Time now) {
  if (connected_) leave_bystanders(now);
  if (keeps_resting(now)) return sent_ + kRestInterval;
  if (input_.size() == 0 && connected_) waiting_since_ = served_ = now;
  seal_batch();
  if (connected_) heard_ = std::max(heard_, trickle_.look(network_, primary_, now));
  if (now - heard_ > kGatewayAbsentAfter) connected_ = false;
  if (connected_) send_input(now);
  const Time next_check = standby_check_.tick(network_, record_, now);
  if (etcd_went_back_) veto(now);

  const bool impatient = !connected_ || now - waiting_since_ >= kImpatientAfter;
  if (impatient) search(now);
  if (impatient || has_lead()) {
    follow_lead(now);
    // In a crowd of failovers, streams that look often only make each other wait longer.
    const Duration waited = now - (impatient ? std::max(listed_at_, heard_) : listed_at_);
    return now + std::clamp<Duration>(waited / 8, kRetryInterval / 4, kHeartbeatInterval * 2);
  }
  return std::min({sent_ + kGatewayKeepalive, next_check, heard_ + kGatewayAbsentAfter + 1ms,
                   input_.size() > 0 ? waiting_since_ + kImpatientAfter : Time::max()});
}

void GatewayStream::send_input(Time now) {
  const auto send = [&](Blob events) {
    const uint64_t offset = std::exchange(input_sent_, input_sent_ + events.size());
    network_.send(primary_, Lane::kGateway, Input{term_, offset, output_received_, std::move(events)});
    output_confirmed_ = output_received_;
  };
  while (input_sent_ < input_.end()) send(input_.piece_at(input_sent_));
  const bool has_news = std::exchange(missed_standby_, misses_standby()) != misses_standby();
  if (has_news || now - sent_ >= kGatewayKeepalive || output_received_ - output_confirmed_ >= kConfirmEvery) {
    rest_ = offer_rest() ? RestState::kOffered : RestState::kAwake;
    if (rest_ == RestState::kAwake) send({});
    sent_ = now;
    if (is_draining_ && record_.spec.streams != StreamKind::kPlain)
      network_.send(primary_, Lane::kGateway, Draining{term_});
    if (misses_standby())
      network_.send(primary_, Lane::kGateway, Unreachable{term_, standby_check_.unreachable()});
    if (const PathState path = standby_check_.path(); path != PathState::kClear) {
      network_.send(primary_, Lane::kGateway,
                    PoorPath{term_, standby_check_.target(), path, environment_.gateway_name()});
    }
  }
}

// A term from before a forced recovery must not depose the primary that came of it. Nor must the progress
// halt it: a Hello has only the generation's count, which two recoveries share if neither saw the other.
void GatewayStream::greet(const Member& copy) {
  if (copy.id == 0) return;
  const bool was_forced = generation_of(listed_) > generation_of(record_);
  const Term term = was_forced ? std::min(term_, listed_.term) : term_;
  const uint64_t progress = was_forced && !record_.names(copy.id) ? 0 : progress_;
  network_.connect(copy);
  network_.send(copy.id, Lane::kGateway,
                Hello{term, record_.generation, input_.begin(), input_.end(), output_received_, progress,
                      progress_term_, rank_of(record_)});
}

// Greets the primary, and after a while the other copies too, one of which may have taken over.
void GatewayStream::search(Time now) {
  if (now >= next_recheck_) {
    environment_.recheck_etcd();
    // A long outage must not have every gateway poll etcd at full speed.
    next_recheck_ = now + std::clamp<Duration>((now - waiting_since_) / 16, kRetryInterval, 1s);
  }
  if (!connected_ && now >= next_hello_) {
    greet(record_.primary);
    // The watch may be on the member of etcd that failed with the primary.
    const Member* standby = record_.replica(Role::kStandby);
    if (standby != nullptr && gone_.contains(record_.primary.id)) greet(*standby);
    const Duration retry = now - heard_ < 1s ? kRetryInterval / 2 : kReopenAfter;
    next_hello_ = now + (link_holds_ ? kRepeatHelloAfter : retry);
  }
  // The witnesses know no more than a standby whose primary's process is gone.
  const bool awaits_standby = gone_.contains(record_.primary.id) && standby_check_.target() != 0 &&
                              !gone_.contains(standby_check_.target());
  // A primary that answers, but releases nothing, may not know that it has been deposed.
  if ((now - heard_ >= kComplainAfter && !awaits_standby) || now - served_ >= kStuckAfter) complain(now);
  tell_deposed(now);
}

// The copy that etcd calls the primary answers with its record, whether or not it is that.
void GatewayStream::follow_lead(Time now) {
  if (listed_.primary.id != record_.primary.id && now >= next_lead_hello_ && !is_etcd_behind()) {
    greet(listed_.primary);
    next_lead_hello_ = now + (now - listed_at_ < 1s ? kRetryInterval / 4 : kReopenAfter);
  }
  if (has_lead() && now - lead_since_ >= kComplainAfter) complain(now);
}

void GatewayStream::complain(Time now) {
  if (now >= next_complaint_) {
    has_complained_ = true;
    for (const Member& copy : bystanders()) greet(copy);
    report_silence(now);
    next_complaint_ = now + (now - served_ < kStuckAfter ? kReopenAfter : kComplainAfter);
  }
  inquire(now);
  veto(now);
}

// This gateway may be all that remembers a record that etcd has lost (R11). Without it, a copy that was
// dropped could take over, and one that was added could discard itself.
void GatewayStream::veto(Time now) {
  if (now < next_veto_) return;
  const bool has_forked = !listed_.has_notaries() && are_forks(record_, listed_);
  const bool was_forced = record_.has_notaries() && generation_of(record_) != 0;
  if (!has_forked && !is_etcd_behind() && !was_forced) return;
  next_veto_ = now + kReachCheckInterval;
  if (was_forced) environment_.object(record_);  // no watch tells of a record that is lost (N7)
  if (!has_forked && !is_etcd_behind()) return;
  if (!last_sealed().has_notaries()) environment_.object(has_forked ? record_ : last_sealed());
  environment_.recheck_etcd();
  for (const Member& copy : copies(last_sealed())) {
    network_.connect(copy);
    network_.send(copy.id, kInquiryLane, Roster{last_sealed()});
  }
}

// To the primary this gateway looks dead. The first complaint may only follow a stall of this process, or the
// news of a term.
void GatewayStream::report_silence(Time now) {
  const std::pair silence(term_, heard_);
  if (std::exchange(complained_of_, silence) != silence || now - heard_ <= kGatewayAbsentAfter) return;
  for (const Member& replica : record_.replicas)
    network_.send(replica.id, Lane::kGateway, Unreachable{term_, record_.primary.id});
}

// While etcd's answer to the successor is late, the old primary still has its lease, and would take this
// gateway's silence for a death.
void GatewayStream::tell_deposed(Time now) {
  if (!deposed_ || now < next_notice_) return;
  network_.connect(*deposed_);
  network_.send(deposed_->id, Lane::kGateway, Roster{record_});
  next_notice_ = now + kReachCheckInterval;
}

void GatewayStream::forget_deposed() {
  if (deposed_ && !record_.names(deposed_->id)) network_.disconnect(deposed_->id);
  deposed_.reset();
}

// The host of a copy that is gone may hold a newer one, which answers an old record with its own.
void GatewayStream::inquire(Time now) {
  if (gone_.empty() || now < next_inquiry_) return;
  for (const CopyId copy : std::exchange(gone_, {})) network_.send(copy, kInquiryLane, Roster{record_});
  next_inquiry_ = now + kReachCheckInterval;
}

}  // namespace ccr::protocol
