#include "archive/trail.h"

#include "archive/log_reader.h"
#include "archive/restore_point.h"
#include "protocol/streams/streams.h"

namespace ccr::archive {
namespace {

class TrailReader {
 public:
  TrailReader(const Archive& archive, UnixMicros since, UnixMicros until, const TrailVisitor& visitor)
      : archive_(archive), since_(since), until_(until), visitor_(visitor) {}

  Result<> run() {
    const std::vector<BaseId> bases = CCR_TRY(archive_.bases());
    const Number first = CCR_TRY(first_object_for(archive_, bases, since_));
    const Number last = CCR_TRY(archive_.last_number());
    if (std::ranges::none_of(bases, [&](const BaseId& base) { return base.time <= since_; })) seam_ = Seam();
    for (LogReader log(archive_, first, last); !log.has_ended() && time_ <= until_;) {
      const LogObject object = CCR_TRY(log.next());
      const LogHeader& header = object.header;
      if (header.run == header.number && header.number != first) begin_run(header.cause);
      for (const BaseId& base : std::ranges::equal_range(bases, header.number, {}, &BaseId::first_object))
        peers_.merge(CCR_TRY(archive_.read(base)).peers);
      CCR_TRY(for_each_entry(archive_, object, [&](const protocol::Entry& entry) {
        return time_ <= until_ ? read(entry, header.is_repeat(entry)) : Result<>();
      }));
      if (header.before == header.after && header.moment.object == header.number)
        advance_to(header.moment.time);
    }
    return {};
  }

 private:
  void begin_run(RunCause cause) {
    peers_.clear();
    if (!seam_ || cause == RunCause::kGap) seam_ = Seam{cause, time_};
  }

  void advance_to(UnixMicros time) {
    time_ = time;
    has_begun_ |= time >= since_;
    const std::optional<Seam> seam = std::exchange(seam_, std::nullopt);
    if (seam && time > since_ && seam->from < until_) visitor_.on_seam({seam->cause, seam->from, time});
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
    if (event.kind == EventKind::kClose) peers_.erase(guests_id(event.connection));
    if (!has_begun_) return {};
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
  const UnixMicros since_;
  const UnixMicros until_;
  const TrailVisitor& visitor_;
  Peers peers_;
  UnixMicros time_ = 0;
  bool has_begun_ = false;    // a clock that steps back must leave no hole in the trail
  std::optional<Seam> seam_;  // until the time after it is known
};

}  // namespace

Result<> read_trail(const Archive& archive, UnixMicros since, UnixMicros until, const TrailVisitor& visitor) {
  return TrailReader(archive, since, until, visitor).run();
}

}  // namespace ccr::archive
