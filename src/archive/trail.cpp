#include "archive/trail.h"

#include "archive/log_reader.h"
#include "archive/restore_point.h"
#include "protocol/streams/streams.h"

namespace ccr::archive {
namespace {

class TrailReader {
 public:
  TrailReader(const Archive& archive, const Period& period, const TrailVisitor& visitor)
      : archive_(archive), period_(period), visitor_(visitor) {}

  Result<> run() {
    const std::vector<BaseId> bases = CCR_TRY(archive_.bases());
    LogHeader last = CCR_TRY(archive_.last_readable()).header;
    const Number end = CCR_TRY(archive_.last_number(last.number));
    const Number first = CCR_TRY(plan(bases, last.setbacks));
    for (LogReader log(archive_, first, end); !log.has_ended() && !is_done();) {
      const LogObject object = CCR_TRY(log.next());
      const LogHeader before = std::exchange(last, object.header);
      const LogHeader& header = object.header;
      // 0.5.0 wrote no settings, and gave that cause to any first run.
      if (header.number == 1 && seam_ && header.cause == RunCause::kStart && header.settings)
        seam_->kind = Seam::Kind::kStart;
      if (header.publishes && !std::exchange(publishes_, true)) visitor_.on_datagrams();
      if (header.run == header.number && header.number != first) CCR_TRY(begin_run(header, before));
      for (const BaseId& base : std::ranges::equal_range(bases, header.number, {}, &BaseId::first_object))
        peers_.merge(CCR_TRY(archive_.read(base)).peers);
      CCR_TRY(for_each_entry(archive_, object, [&](const protocol::Entry& entry) {
        return is_done() ? Result<>() : read(entry, header.is_repeat(entry));
      }));
      if (header.before == header.after && header.moment.object == header.number)
        advance_to(header.moment.time);
      read_through_ = header.number;
      whole_until_ = header.end_time();
    }
    const bool ends_in_gap = seam_ && seam_->kind > Seam::Kind::kLateStart && whole_until_ < until_;
    if (!is_done() && (ends_in_gap || !last.covers(period_.end())))
      visitor_.on_seam({Seam::Kind::kEnd, whole_until_});
    return {};
  }

 private:
  // Returns the first object to read. If the clock went back, it may have passed the period more than once.
  Result<Number> plan(std::vector<BaseId> bases, const std::vector<Setback>& setbacks) {
    const Number oldest = CCR_TRY(first_object_for(archive_, bases, 0));
    for (const Setback& setback : setbacks) {
      if (setback.object < oldest) continue;
      if (setback.to <= until_) last_setback_ = setback.object;
      if (setback.from >= since_)
        std::erase_if(bases, [&](const BaseId& base) { return base.first_object >= setback.object; });
    }
    if (std::ranges::any_of(bases, [&](const BaseId& base) { return base.time <= since_; }))
      return first_object_for(archive_, bases, since_);
    seam_ = Seam{Seam::Kind::kLateStart};
    return oldest;
  }

  bool is_done() const { return time_ > until_ && read_through_ >= last_setback_; }

  Result<> begin_run(const LogHeader& header, const LogHeader& before) {
    using enum Seam::Kind;
    if (header.is_gap_silent) return {};
    if (header.cause == RunCause::kGap) return read_stretch(header, before);
    peers_.clear();
    const Seam::Kind kind = header.cause == RunCause::kForcedRecovery      ? kForcedRecovery
                            : CCR_TRY(follows_hand_over(archive_, header)) ? kHandOver
                                                                           : kForcedTakeOver;
    if (!seam_ || kind != kHandOver) seam_ = Seam{kind, whole_until_};
    return {};
  }

  // What was stored later of the gap between those two objects. It may begin sooner, and end later.
  Result<> read_stretch(LogHeader after, const LogHeader& before) {
    const Archive stretch = archive_.stretch_before(after.number);
    std::optional<protocol::Index> reached;
    if (before.workload == after.workload) reached = before.after.index;
    const auto skip = [&] {
      peers_.clear();
      seam_ = Seam{Seam::Kind::kGap, whole_until_};
    };
    bool leads_there = false;
    for (LogReader log(stretch, 1, CCR_TRY(stretch.last_number())); !log.has_ended() && !is_done();) {
      const LogObject object = CCR_TRY(log.next());
      const LogHeader& header = object.header;
      if (leads_there) break;
      if (!reached && header.cause == RunCause::kStart) {
        after.cause = RunCause::kTakeOver;
        CCR_TRY(begin_run(after, before));
      } else if (header.before.index > reached) {
        skip();
      }
      reached = std::max(reached.value_or(0), header.before.index);
      const auto read_new = [&](const protocol::Entry& entry) -> Result<> {
        if (entry.position.index <= reached || entry.position.index > after.before.index || is_done())
          return {};
        reached = entry.position.index;
        leads_there = entry.position == after.before;
        CCR_TRY(read(entry, false));
        whole_until_ = std::max(whole_until_, time_);
        return {};
      };
      CCR_TRY(for_each_entry(stretch, object, read_new));
    }
    if (!leads_there && !is_done()) skip();
    return {};
  }

  void advance_to(UnixMicros time) {
    const UnixMicros before = std::exchange(time_, time);
    const std::optional<Seam> seam = std::exchange(seam_, std::nullopt);
    const bool went_back = time < before - Setback::kLeast && time <= until_ && before >= since_;
    const bool is_asked_for = seam && (seam->from != 0 || period_.since || time > until_);
    if (is_asked_for && (went_back || (time > since_ && seam->from < until_)))
      visitor_.on_seam({seam->kind, seam->from, time});
    if (went_back) {
      const bool has_skipped = was_within_ && !is_within_;
      visitor_.on_seam({has_skipped ? Seam::Kind::kClockWasAhead : Seam::Kind::kSetback, before, time});
    }
    is_within_ = time <= until_ && (is_within_ || time >= since_);
    was_within_ |= is_within_;
  }

  Result<> read(const protocol::Entry& entry, bool is_repeat) {
    auto [time, arrivals] = entry.annotation();
    while (const std::optional<Event> open = take_event(arrivals))
      peers_[guests_id(open->connection)] = Arrival::read(open->data).peer;
    if (is_repeat) return {};
    if (time != 0ns) advance_to(time / 1us);
    if (time_ > until_) return {};
    for (const protocol::StreamUpdate& update : CCR_TRY(protocol::Streams::decode(entry))) {
      for (ByteView output = update.output.view(); !output.empty();) {
        const std::optional<Event> event = take_event(output);
        if (!event) return fail("the output of entry {} is malformed", entry.position.index);
        CCR_TRY(on_output(*event));
      }
    }
    return {};
  }

  Result<> on_output(const Event& event) {
    if (event.kind == EventKind::kConnect) peers_[guests_id(event.connection)] = as_text(event.data);
    if (event.kind == EventKind::kClose) peers_.erase(guests_id(event.connection));
    if (!is_within_) return {};
    if (event.kind == EventKind::kData) return on_data(event.connection, event.data);
    Result<> outcome;
    if (event.kind == EventKind::kMulticast) {
      expand_multicast(event.data, [&](const Event& one) {
        if (outcome) outcome = on_data((event.connection & ~kLocalConnectionMask) | one.connection, one.data);
      });
    }
    return outcome;
  }

  Result<> on_data(ConnectionId connection, ByteView data) {
    const auto peer = peers_.find(guests_id(connection));
    return visitor_.on_reply(
        {time_, guests_id(connection), peer != peers_.end() ? peer->second : std::string_view(), data});
  }

  const Archive& archive_;
  const Period period_;
  const UnixMicros since_ = period_.since.value_or(0);
  const UnixMicros until_ = period_.until.value_or(INT64_MAX);
  const TrailVisitor& visitor_;
  Peers peers_;
  UnixMicros time_ = 0;
  Number last_setback_ = 0;  // that may lead back into the period
  Number read_through_ = 0;
  UnixMicros whole_until_ = 0;  // by that object
  bool is_within_ = false;      // the period, which a clock that steps back does not end
  bool was_within_ = false;
  bool publishes_ = false;
  std::optional<Seam> seam_;  // until the time after it is known
};

}  // namespace

Result<> read_trail(const Archive& archive, const Period& period, const TrailVisitor& visitor) {
  return TrailReader(archive, period, visitor).run();
}

}  // namespace ccr::archive
