#include "cli/cluster.h"

#include <atomic>

#include "base/stop.h"
#include "base/thread.h"
#include "cli/terminal.h"

namespace ccr::cli {

Result<Cluster> Cluster::open(const Common& common) {
  if (common.etcd.endpoints.empty()) return fail("say where etcd is, with --etcd URL or CCR_ETCD");
  if (common.secret_file.empty()) {
    return fail("name the cluster's secret, with --secret-file FILE or CCR_SECRET_FILE");
  }
  net::Security security = CCR_TRY(net::Security::load(common.secret_file));
  std::shared_ptr<directory::Directory> directory = CCR_TRY(directory::Directory::open(common.etcd));
  return Cluster{std::move(directory), std::move(security), common.stop};
}

Result<protocol::Record> Cluster::find(const std::string& name) const {
  const std::optional<protocol::Lookup> found = CCR_TRY(directory->find(name));
  if (!found) return fail("there is no workload named {}", name);
  return found->record;
}

Result<> Cluster::pause(Duration duration) const {
  if (!sleep_unless_stopped(duration, stop)) return fail("interrupted");
  return {};
}

void Cluster::log_event(const std::string& workload, const std::string& text) const {
  const Result<> logged = directory->add_event({.workload = workload, .text = text});
  if (!logged) note("warning: no event was logged: " + logged.error().message);
}

void in_parallel(size_t count, size_t width, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  const auto take_turns = [&] {
    for (size_t index = next++; index < count; index = next++) work(index);
  };
  if (!start_threads(std::min(count, width), take_turns)) take_turns();
}

Result<> run_jobs(size_t count, size_t width, const std::stop_token& stop,
                  const std::function<Result<>(size_t)>& job) {
  if (count == 1) return job(0);
  std::atomic<size_t> succeeded = 0;
  in_parallel(count, width, [&](size_t index) {
    if (stop.stop_requested()) return;
    const Result<> done = job(index);
    if (done) {
      ++succeeded;
    } else {
      note(done.error().message);
    }
  });
  if (succeeded == count) return {};
  if (stop.stop_requested()) return fail("interrupted after {} of {} workloads", succeeded.load(), count);
  return fail("{} of {} workloads failed", count - succeeded, count);
}

}  // namespace ccr::cli
