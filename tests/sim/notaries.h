// The hosts' notaries, which run the shipped NotaryEntry on disks that may stall, fill, be wiped or go back,
// and the driver of the shipped Sealing.
#pragma once

#include "protocol/record/notary_seats.h"
#include "protocol/record/sealing.h"
#include "tests/sim/etcd.h"
#include "tests/sim/seals.h"

namespace ccr::sim {

class Cluster;
struct Host;

struct NotaryDisk {
  DiskId id = 0;
  NotaryEntry entry;
};

struct NotaryState {
  struct Sighting {
    Time first_asked{};
    Time last_asked{};
    Time last_answer{};
    Time last_write{};
    std::optional<Notary> as{};
  };

  NotaryDisk disk;
  // The rest is in memory.
  BootId boot = 0;
  NotaryEntry entry;
  std::vector<std::function<void(bool is_synced)>> waiting;
  std::map<DiskId, Sighting> sightings;  // of other notaries, by this host's beats
};

class Notaries {
 public:
  using Answer = std::function<void(const Result<Signature>&)>;

  explicit Notaries(Cluster& cluster) : cluster_(cluster) {}

  // Hand the result to etcd as a request's reply. `reply` then gets what the Sealing makes of etcd's answer.
  Etcd::Reply sealing(Process& client, Record known, CopyId self, Etcd::Reply reply);
  void sign(Process& client, const Notary& to, const SignRequest& request, const Answer& answer);
  void note(Process& client, const Notary& to, const NoteRequest& request, const Answer& answer);  // or null
  NotaryHealth health(Host& asker, const Notary& notary);
  std::vector<Notary> spares(Host& asker, const Record& record);
  std::vector<Notary> spread(Host& asker, const Record& record);
  std::vector<Notary> first_list(const Record& record);  // of the hosts that are well now

  // The truth, for one that asks from that machine.
  bool could_seal(const Machine& asker);  // any record after the last
  bool lack_quorum(const std::vector<Notary>& list, const Machine& asker);
  std::vector<Record>
  undecided();  // held by some notary, and later than any that one knows to be sealed; by rank

  void start(Host& host);  // from its disk
  void crash(Host& host);

 private:
  struct Round;
  // It runs on the notary. What it returns is called once that is on the disk, and gives the answer.
  using Request = std::function<std::function<Signature()>(NotaryState&)>;

  void take_step(const std::shared_ptr<Round>& round, const Sealing::Step& step);
  void ask(Process& client, const Notary& to, const Request& request, const Answer& answer);
  void serve(Host& host, const Request& request, const Answer& send);
  std::set<Signer> would_sign(const Record& record, const Machine& asker);
  void sync(Host& host);
  Duration latency(const Machine& from, const Machine& to);
  std::vector<Host*> by_merit(const Record& record);
  std::vector<Site> sites_of(const std::vector<Notary>& list);
  std::vector<Notary> best_of(const std::vector<Notary>& ranked, const Record& record);

  Cluster& cluster_;
};

}  // namespace ccr::sim
