// A host's notary. One thread serves all its links, and another its disk, so a stalled disk silences no beat.
// Any thread may call. Make it with construct().
#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "net/link.h"
#include "notary/group_commit.h"
#include "notary/messages.h"
#include "notary/store.h"

namespace ccr::notary {

class Service {
 public:
  using TestEtcd = std::function<void(std::function<void()> on_passed)>;  // as directory::Contact::test

  // The caller has locked that file's folder.
  Service(Path file, std::string host, std::string address, TestEtcd test_etcd = [](const auto&) {});

  void await_first_save(Duration at_most);  // or the first failure
  void accept(net::Incoming incoming, bool wants_housing = false);

  protocol::Notary self();
  std::optional<Error> trouble();            // why it cannot write
  Entries entries(const Query& query = {});  // waits for the links' thread, but never for the disk
  void tell(Request::Body request);          // as if it had come on a link, and needed no answer
  void set_leaving(bool is_leaving) { is_leaving_ = is_leaving; }
  void set_housing(Housing housing);
  std::shared_ptr<const Housing> housing();  // null until it is set

 private:
  using LinkId = uint64_t;

  void run(const std::stop_token& stop);
  Time step(Time now);
  Time watch_busy_disk(Time now);
  // Runs `work` on the disk's thread, and gives its result to `then` on the links'.
  template <typename Work, typename Then>
  void use_disk(Work work, Then then);
  void set_trouble(const Result<>& outcome);
  void time_save(Duration took);
  void on_frame(LinkId link, ByteView frame);
  void on_request(LinkId link, uint64_t id, const Request::Body& body);
  Entries select(const Query& query) const;
  void on_query(LinkId link, uint64_t id, const Query& query);
  GroupCommit::Answer answer_to(LinkId link, uint64_t id);
  void reply(LinkId link, const Reply& reply);
  Presence presence(LinkId link);

  const Path file_;
  const TestEtcd test_etcd_;
  std::atomic<bool> is_leaving_ = false;

  std::mutex mutex_;
  std::condition_variable has_tried_;
  protocol::Notary self_;
  std::shared_ptr<const Housing> housing_;
  std::optional<Result<>> last_outcome_;  // of the disk

  // The links' thread's.
  net::Loop loop_;
  std::map<LinkId, net::Link> links_;
  std::set<LinkId> wanting_housing_;
  LinkId last_link_ = 0;
  std::optional<GroupCommit> commit_;  // once the file is open
  std::optional<Time> next_look_;      // while the disk is busy
  int looks_ = 0;  // counted, and not timed, so that this process's own stall is not the disk's
  Time next_check_{};
  int slow_saves_ = 0;  // in a row

  // The disk's thread's.
  net::Loop disk_loop_;
  std::optional<Store> store_;

  std::jthread disk_thread_;
  std::jthread thread_;
};

}  // namespace ccr::notary
