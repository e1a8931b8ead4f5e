// How long a failover's read and write take when etcd's leader fails with the primary: one try at a time,
// against the overlapping tries that ship. See journal/etcd-client.md.
#include <algorithm>
#include <csignal>

#include "directory/etcd.h"
#include "tests/directory/test_etcd.h"

namespace ccr {
namespace {

constexpr size_t kRuns = 9;

using Call = std::function<void(directory::Etcd&, const directory::Txn&)>;

Call one_at_a_time(Duration timeout) {
  return
      [timeout, member = std::optional<size_t>()](directory::Etcd& etcd, const directory::Txn& txn) mutable {
        directory::HttpSession session(etcd.config());
        for (member = member.value_or(etcd.preferred_member());;
             member = (*member + 1) % etcd.config().endpoints.size()) {
          session.abandon_all();
          session.post(etcd.url(*member, "kv/txn"), directory::txn::encode(txn).dump(), 0);
          std::optional<directory::HttpReply> reply;
          for (const Time limit = Clock::now() + timeout; !reply && Clock::now() < limit;)
            reply = session.poll(limit);
          if (reply && reply->status == 200) return;
        }
      };
}

void overlapping(directory::Etcd& etcd, const directory::Txn& txn) {
  CCR_CHECK(testing::eventually([&] { return etcd.commit(txn, directory::Urgency::kFailover).has_value(); }));
}

Duration failover(const Call& call, int signal) {
  const testing::TestEtcd cluster;
  cluster.signal(cluster.leader(), signal);
  const Time start = Clock::now();
  call(cluster.directory->etcd(), {.then = {directory::txn::get("/key")}});
  call(cluster.directory->etcd(), {.then = {directory::txn::put("/key", "value")}});
  return Clock::now() - start;
}

void measure(std::string_view name, const Call& call) {
  for (const int signal : {SIGKILL, SIGSTOP}) {
    std::vector<Duration> times(kRuns);
    for (Duration& time : times) time = failover(Call(call), signal);
    std::ranges::sort(times);
    fmt::print("{:24} leader {:7} median {:.3f} s, worst {:.3f} s\n", name,
               signal == SIGKILL ? "killed" : "frozen", to_seconds(times[kRuns / 2]),
               to_seconds(times.back()));
  }
}

}  // namespace
}  // namespace ccr

int main() {
  using namespace std::chrono_literals;
  ccr::measure("one at a time, 500 ms", ccr::one_at_a_time(500ms));
  ccr::measure("one at a time, 100 ms", ccr::one_at_a_time(100ms));
  ccr::measure("overlapping", ccr::overlapping);
}
