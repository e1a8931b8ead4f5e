#include "notary/service.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/hash.h"

namespace ccr::notary {
namespace {

using protocol::Signature;

constexpr Duration kLookInterval = 500ms;
constexpr int kStalledAfterLooks = 4;  // a sync behind a witness's merge can take a second
constexpr Duration kCheckInterval = 1s;
constexpr Duration kSlowSave = 250ms;  // a failover waits for two in turn, and may find one under way
constexpr int kMaxSlowSaves = 3;
constexpr size_t kMaxQueuedBytes = 64 * kMiB;  // all entries go at once for a Query

}  // namespace

Service::Service(Path file, std::string host, std::string address, TestEtcd test_etcd)
    : file_(std::move(file)),
      test_etcd_(std::move(test_etcd)),
      self_{.host = std::move(host), .address = std::move(address), .boot = random_id()},
      disk_thread_([this](const std::stop_token& stop) {
        ::pthread_setname_np(::pthread_self(), "notary-disk");
        const std::stop_callback wake(stop, [this] { disk_loop_.mailbox().wake(); });
        while (!stop.stop_requested()) disk_loop_.run_once(Time::max());
      }),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Service::await_first_save(Duration at_most) {
  std::unique_lock lock(mutex_);
  has_tried_.wait_for(lock, at_most, [&] { return last_outcome_.has_value(); });
}

void Service::accept(net::Incoming incoming, bool wants_housing) {
  loop_.mailbox().post([this, wants_housing, incoming = std::move(incoming)]() mutable {
    const LinkId id = ++last_link_;
    std::erase_if(wanting_housing_, [this](LinkId link) { return !links_.contains(link); });
    if (wants_housing) wanting_housing_.insert(id);
    links_[id] = net::Link::accept(loop_, std::move(incoming),
                                   {std::bind_front(&Service::on_frame, this, id),
                                    [this, id](const net::Closed&) { links_.erase(id); }});
  });
}

protocol::Notary Service::self() {
  const std::lock_guard lock(mutex_);
  return self_;
}

void Service::set_housing(Housing housing) {
  const std::lock_guard lock(mutex_);
  housing_ = std::make_shared<const Housing>(std::move(housing));
}

std::shared_ptr<const Housing> Service::housing() {
  const std::lock_guard lock(mutex_);
  return housing_;
}

std::optional<Error> Service::trouble() {
  const std::lock_guard lock(mutex_);
  if (!last_outcome_) return Error{"it is still opening its file"};
  return *last_outcome_ ? std::nullopt : std::optional(last_outcome_->error());
}

Entries Service::entries(const Query& query) {
  std::packaged_task<Entries()> list([&] { return select(query); });
  std::future<Entries> listed = list.get_future();
  loop_.mailbox().post(std::move(list));
  return listed.get();
}

void Service::tell(Request::Body request) {
  loop_.mailbox().post([this, request = std::move(request)] { on_request(0, 0, request); });
}

void Service::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "notary");
  const std::stop_callback wake(stop, [this] { loop_.mailbox().wake(); });
  while (!stop.stop_requested()) loop_.run_once(step(Clock::now()));
}

template <typename Work, typename Then>
void Service::use_disk(Work work, Then then) {
  next_look_ = Clock::now() + kLookInterval;
  disk_loop_.mailbox().post([this, work = std::move(work), then] {
    loop_.mailbox().post([this, then, result = work()] {
      next_look_.reset();
      looks_ = 0;
      then(result);
    });
  });
}

Time Service::watch_busy_disk(Time now) {
  if (now >= next_look_) {
    const bool has_stalled = ++looks_ == kStalledAfterLooks;
    if (has_stalled) set_trouble(fail("its disk has stalled"));
    next_look_ = has_stalled ? Time::max() : now + kLookInterval;
  }
  return next_look_.value_or(now);
}

Time Service::step(Time now) {
  if (next_look_) return watch_busy_disk(now);
  const Time due = std::min(next_check_, commit_ ? commit_->next_batch_at() : Time::max());
  if (now < due) return due;
  const bool must_check = now >= next_check_;
  if (must_check) next_check_ = now + kCheckInterval;
  if (!commit_) {
    use_disk(
        [this]() -> Result<Holdings> {
          const Store& store = store_.emplace(CCR_TRY(Store::open(file_)));
          return Holdings{{.disk = store.disk()}, store.entries()};
        },
        [this](const Result<Holdings>& opened) {
          if (!opened) return set_trouble(tl::unexpected(opened.error()));
          commit_.emplace(opened->entries);
          const std::lock_guard lock(mutex_);
          self_.disk = opened->notary.disk;
        });
  } else if (must_check && !trouble() && slow_saves_ == 0) {
    use_disk([this] { return store_->probe(); }, std::bind_front(&Service::set_trouble, this));
  } else {
    use_disk([this, batch = commit_->take_batch()] { return store_->save(batch); },
             [this, now](const Result<>& saved) {
               time_save(Clock::now() - now);
               set_trouble(saved);
               commit_->on_saved(saved);
             });
  }
  return now + kLookInterval;
}

// After a slow one, even an idle notary saves once a second, to see whether that lasts.
void Service::time_save(Duration took) {
  const int before =
      std::exchange(slow_saves_, took < kSlowSave ? 0 : std::min(slow_saves_ + 1, kMaxSlowSaves));
  if (slow_saves_ == kMaxSlowSaves && before < kMaxSlowSaves)
    spdlog::warn("this host's disk is too slow for a notary: a sync took {} ms", took / 1ms);
}

void Service::set_trouble(const Result<>& outcome) {
  const std::lock_guard lock(mutex_);
  const bool was_well = !last_outcome_ || *last_outcome_;
  if (was_well && !outcome) spdlog::warn("this host cannot serve as a notary: {}", outcome.error().message);
  if (!was_well && outcome) spdlog::info("this host can serve as a notary again");
  last_outcome_ = outcome;
  has_tried_.notify_all();
}

void Service::on_frame(LinkId link, ByteView frame) {
  const Result<Request> request = decode_request(frame);
  if (!request) {
    spdlog::warn("closing a link: {}", request.error().message);
    links_.erase(link);
    return;
  }
  on_request(link, request->id, request->body);
}

void Service::on_request(LinkId link, uint64_t id, const Request::Body& body) {
  if (std::holds_alternative<Beat>(body)) return reply(link, {id, presence(link)});
  if (std::holds_alternative<EtcdTest>(body)) {
    return test_etcd_([this, link, id, mailbox = loop_.mailbox()] {
      mailbox.post([this, link, id] { reply(link, {id, presence(link)}); });
    });
  }
  if (const auto* query = std::get_if<Query>(&body); query != nullptr && commit_)
    return on_query(link, id, *query);
  if (!commit_ || looks_ == kStalledAfterLooks) {
    if (id != 0) reply(link, {id, Failure{trouble().value_or(Error{}).message}});
    return;
  }
  const Time now = loop_.woke_at();
  if (const auto* sign = std::get_if<protocol::SignRequest>(&body))
    commit_->sign(*sign, answer_to(link, id), now);
  if (const auto* note = std::get_if<protocol::NoteRequest>(&body))
    commit_->take_note(*note, answer_to(link, id), now);
  if (const auto* promise = std::get_if<protocol::PromiseRequest>(&body))
    commit_->promise(*promise, answer_to(link, id), now);
  if (const auto* deletion = std::get_if<Deletion>(&body))
    commit_->mark_deleted(deletion->workload, answer_to(link, id), now);
}

Entries Service::select(const Query& query) const {
  if (!commit_) return {};
  if (query.workload == 0) return commit_->entries();
  const auto [first, end] = commit_->entries().equal_range(query.workload);
  return {first, end};
}

void Service::on_query(LinkId link, uint64_t id, const Query& query) {
  for (auto& [workload, entry] : select(query)) reply(link, {id, Held{workload, std::move(entry)}});
  reply(link, {id, presence(link)});
}

GroupCommit::Answer Service::answer_to(LinkId link, uint64_t id) {
  if (id == 0) return {};
  return [this, link, id](Result<Signature> signature) {
    if (!signature) return reply(link, {id, Failure{signature.error().message}});
    signature->disk = self_.disk;  // only this thread changes it
    signature->boot = self_.boot;
    reply(link, {id, std::move(*signature)});
  };
}

void Service::reply(LinkId link, const Reply& reply) {
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  found->second.send({encode(reply)});
  if (found->second.queued_bytes() > kMaxQueuedBytes) links_.erase(found);
}

Presence Service::presence(LinkId link) {
  return {self(), !trouble(), is_leaving_, slow_saves_ == kMaxSlowSaves,
          wanting_housing_.contains(link) ? housing() : nullptr};
}

}  // namespace ccr::notary
