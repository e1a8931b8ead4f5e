// What hosts ask of an etcd with TLS, without the guests, so that 200 workloads fit on four cores. See
// journal/bugs/bug-291-etcd-retry-storm.md. etcd's members share the first core.
//   experiment-etcd-stall WORKLOADS stall SECONDS    how soon all are in touch after a stall of every member
//   experiment-etcd-stall WORKLOADS FAULT            how long it takes one host to take over all of them
// FAULT is none, kill-leader, freeze-leader, kill-member or freeze-member: the member is the one in use.
#include <sched.h>

#include <csignal>
#include <fstream>
#include <list>
#include <thread>

#include "base/hash.h"
#include "base/stop.h"
#include "directory/contact.h"
#include "directory/etcd.h"
#include "directory/keys.h"
#include "directory/registration.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

constexpr size_t kHosts = 4;
constexpr size_t kCopies = 3;
constexpr Duration kSlowAnswer = 250ms;

protocol::Record record(size_t index) {
  return record_of(fmt::format("w{}", index), index + 1, 9000 + index);
}

// Of the whole network namespace.
int64_t dials() {
  std::ifstream counters("/proc/net/snmp");
  std::string word;
  for (int titles = 0; titles < 2 && counters >> word;) titles += word == "Tcp:" ? 1 : 0;
  for (int column = 0; column < 5; ++column) counters >> word;
  return std::stoll(word);
}

struct Host {
  Host(const directory::Config& config, const std::string& name)
      : directory(must(directory::Directory::open(config))),
        registration(
            must(directory::Registration::start(*directory, directory::HostInfo{name, name + ":1"}))) {}

  // As a RecordKeeper does: every 3 s, but at once after a failure or a slow answer.
  void add_copy(size_t index) {
    threads.emplace_back([this, index](const std::stop_token& stop) {
      bool is_well = true;
      for (Duration pause = random_id() % 3000 * 1ms; sleep_unless_stopped(pause, stop);
           pause = is_well ? 3s : 20ms) {
        const Time asked = Clock::now();
        const bool was_well = is_well;
        is_well = directory->lookup_if_writable(record(index).spec.name, index + 1) &&
                  Clock::now() - asked < kSlowAnswer;
        if (is_well != was_well) troubled += is_well ? -1 : 1;
      }
    });
  }
  bool is_in_touch() {
    contact.test([] {});
    return !contact.is_lost(Clock::now()) && registration->alive() && troubled == 0;
  }

  std::unique_ptr<directory::Directory> directory;
  std::unique_ptr<directory::Registration> registration;
  directory::Contact contact{*directory, [this](const auto& work) { prober = std::jthread(work); }};
  std::atomic<int> troubled = 0;
  std::jthread prober;
  std::vector<std::jthread> threads;
};

size_t count_in_touch(std::list<Host>& hosts) { return std::ranges::count_if(hosts, &Host::is_in_touch); }

void pass(Duration time, std::list<Host>& hosts) {
  for (const Time end = Clock::now() + time; Clock::now() < end; std::this_thread::sleep_for(10ms))
    count_in_touch(hosts);
}

void stall(const TestEtcd& etcd, std::list<Host>& hosts, Duration length) {
  const int64_t before = dials();
  for (const size_t member : {0, 1, 2}) etcd.signal(member, SIGSTOP);
  pass(length, hosts);
  for (const size_t member : {0, 1, 2}) etcd.signal(member, SIGCONT);
  const Time back = Clock::now();
  const int64_t during = dials();
  while (count_in_touch(hosts) < kHosts && Clock::now() < back + 15s) std::this_thread::sleep_for(10ms);
  fmt::print("in touch after {:.2f} s; {} dials in the stall and {} after it\n",
             to_seconds(Clock::now() - back), during - before, dials() - during);
}

void take_over(const TestEtcd& etcd, directory::Directory& directory, size_t workloads,
               std::string_view fault) {
  const size_t victim = fault.ends_with("leader") ? etcd.leader() : directory.etcd().preferred_member();
  if (fault != "none") etcd.signal(victim, fault.starts_with("kill") ? SIGKILL : SIGSTOP);
  const Time start = Clock::now();
  const int64_t before = dials();
  std::list<std::jthread> standbys;
  for (size_t index = 0; index < workloads; ++index) {
    standbys.emplace_back([&, index] {
      const auto swap = [&](const protocol::Lookup& found) {
        return directory.swap(next_version(record(index)), found.revision);
      };
      eventually([&] {
        return directory.lookup(record(index).spec.name, index + 1).and_then(swap) ||
               Clock::now() > start + 8s;
      });
    });
  }
  standbys.clear();
  fmt::print("all swapped after {:.3f} s and {} dials\n", to_seconds(Clock::now() - start), dials() - before);
}

void run(const std::vector<std::string>& words) {
  const size_t workloads = std::stoul(words.at(1));
  cpu_set_t others{};
  cpu_set_t first{};
  ::sched_getaffinity(0, sizeof others, &others);
  int core = 0;
  while (!CPU_ISSET(core, &others)) ++core;
  CPU_SET(core, &first);
  CPU_CLR(core, &others);
  ::sched_setaffinity(0, sizeof first, &first);
  TestEtcd etcd(true);
  ::sched_setaffinity(0, sizeof others, &others);

  for (size_t index = 0; index < workloads; ++index) must(etcd.directory->create(record(index)));
  std::list<Host> hosts;
  while (hosts.size() < kHosts) hosts.emplace_back(etcd.config, fmt::format("host{}", hosts.size()));
  for (size_t copy = 0; copy < workloads * kCopies; ++copy)
    std::next(hosts.begin(), copy % kHosts)->add_copy(copy / kCopies);
  pass(1s, hosts);
  if (words.at(2) == "stall") {
    stall(etcd, hosts, from_seconds(std::stod(words.at(3))));
  } else {
    take_over(etcd, *hosts.front().directory, workloads, words[2]);
  }
  etcd.stop();
}

}  // namespace
}  // namespace ccr::testing

int main(int count, char** words) {
  spdlog::set_level(spdlog::level::off);
  ccr::testing::run({words, words + count});
}
