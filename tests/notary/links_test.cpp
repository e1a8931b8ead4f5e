#include "notary/links.h"

#include <gmock/gmock.h>

#include <future>

#include "tests/directory/records.h"
#include "tests/notary/running_notary.h"
#include "tests/witness/simulated_disk.h"

namespace ccr::testing {
namespace {

using notary::Reply;
using notary::Request;
using protocol::Signature;
using ::testing::HasSubstr;
using witness::SimulatedDisk;
using State = notary::Sighting::State;

protocol::SignRequest request_for(protocol::WorkloadId id) {
  return {notarised(record_of("book", id, 9000), 0, 1)};
}

class NotaryLinks : public ::testing::Test {
 protected:
  NotaryLinks() { start(); }

  void start() { notary_.emplace(data_.path / "notary", "a", ports_.first, security_); }
  notary::Sighting sighting() { return links_.sighting(address_); }

  std::future<Result<Reply::Body>> ask(Request::Body request) {
    const auto promise = std::make_shared<std::promise<Result<Reply::Body>>>();
    std::future<Result<Reply::Body>> reply = promise->get_future();
    links_.ask(address_, std::move(request), 1min,
               [promise](Result<Reply::Body> body) { promise->set_value(std::move(body)); });
    return reply;
  }

  Folder secrets_, data_;
  FreePorts ports_;
  const std::string address_ = fmt::format("127.0.0.1:{}", ports_.first);
  const net::Security security_ = secret_in(secrets_);
  std::optional<RunningNotary> notary_;
  notary::Links links_{security_};
};

TEST_F(NotaryLinks, ACrowdSharesOneLinkAndOneSync) {
  std::atomic<bool> is_held = true;
  std::atomic<int> syncs = 0;
  const SimulatedDisk disk(data_.path, [&](const SimulatedDisk::Operation& operation) {
    if (operation.call == SimulatedDisk::Call::kSyncFile) {
      ++syncs;
      is_held.wait(true);
    }
    return SimulatedDisk::Verdict{};
  });
  std::vector<std::future<Result<Reply::Body>>> replies;
  for (protocol::WorkloadId id = 1; id <= 200; ++id)
    replies.push_back(ask(protocol::NoteRequest{id, 0, {1, 1}}));
  EXPECT_TRUE(ask(notary::Beat{}).get());
  EXPECT_EQ(replies[0].wait_for(0s), std::future_status::timeout);
  is_held = false;
  is_held.notify_all();
  for (auto& reply : replies)
    EXPECT_EQ(std::get<Signature>(must(reply.get())).disk, notary_->service.self().disk);
  EXPECT_LE(syncs, 2);
  EXPECT_EQ(notary_->links, 1);
}

TEST_F(NotaryLinks, AStalledDiskShowsAndHeals) {
  ASSERT_TRUE(eventually([&] { return sighting().presence.can_write; }));
  std::atomic<bool> is_held = true;
  const SimulatedDisk disk(data_.path, [&](const SimulatedDisk::Operation&) {
    is_held.wait(true);
    return SimulatedDisk::Verdict{};
  });
  EXPECT_TRUE(eventually([&] {
    const notary::Sighting now = sighting();
    return now.state == State::kAnswers && !now.presence.can_write;
  }));
  EXPECT_THAT(error_of(ask(request_for(1)).get()), HasSubstr("its disk has stalled"));
  is_held = false;
  is_held.notify_all();
  EXPECT_TRUE(eventually([&] { return sighting().presence.can_write; }));
  EXPECT_TRUE(ask(request_for(1)).get());
}

TEST_F(NotaryLinks, ASlowDiskShowsAfterOneRequestAndHealsWithNone) {
  std::atomic<bool> is_slow = true;
  const SimulatedDisk disk(data_.path, [&](const SimulatedDisk::Operation& operation) {
    if (is_slow && operation.call == SimulatedDisk::Call::kSyncFile) std::this_thread::sleep_for(300ms);
    return SimulatedDisk::Verdict{};
  });
  EXPECT_TRUE(ask(request_for(1)).get());
  EXPECT_TRUE(eventually([&] { return sighting().presence.is_slow && sighting().presence.can_write; }));
  is_slow = false;
  EXPECT_TRUE(eventually([&] { return !sighting().presence.is_slow; }));
}

TEST_F(NotaryLinks, ANotaryThatStartsOnAFailedDiskSignsNothingUntilThatHeals) {
  notary_.reset();
  std::filesystem::remove(data_.path / "notary");
  {
    const SimulatedDisk disk(data_.path,
                             [](const SimulatedDisk::Operation&) { return SimulatedDisk::Verdict{ENOSPC}; });
    start();
    EXPECT_THAT(error_of(ask(request_for(1)).get()), HasSubstr("No space left"));
    EXPECT_FALSE(sighting().presence.can_write);
  }
  EXPECT_TRUE(eventually([&] { return sighting().presence.can_write; }));
  EXPECT_TRUE(ask(request_for(1)).get());
}

TEST_F(NotaryLinks, ARestartKeepsTheDiskAndItsEntriesButNotTheBoot) {
  const auto first = std::get<Signature>(must(ask(request_for(1)).get()));
  links_.tell(address_, protocol::NoteRequest{1, 0, {1, 7}});
  EXPECT_TRUE(eventually([&] {
    const Bytes file = must(read_file(data_.path / "notary", notary::kMaxFileBytes));
    return must(notary::decode_file(file)).entries[1].note.index == 7;
  }));
  notary_.reset();
  EXPECT_TRUE(eventually([&] { return sighting().state == State::kSilent; }));
  EXPECT_FALSE(ask(request_for(1)).get());

  start();
  ASSERT_TRUE(eventually([&] { return sighting().state == State::kAnswers; }));
  const auto second = std::get<Signature>(must(ask(request_for(1)).get()));
  EXPECT_EQ(second.disk, first.disk);
  EXPECT_NE(second.boot, first.boot);
  EXPECT_EQ(second.note.index, 7);
}

TEST(NotaryMessages, EachSurvivesAndNoShorterOneDoes) {
  const protocol::Record record = request_for(1).record;
  const auto check = [](const auto& message, const auto& decode) {
    const Bytes frame = encode(message);
    EXPECT_EQ(encode(must(decode(frame))), frame);
    EXPECT_FALSE(decode(ByteView(frame).first(frame.size() - 1)));
  };
  for (const Request::Body& body : std::vector<Request::Body>{
           notary::Beat{}, protocol::SignRequest{record, true}, protocol::NoteRequest{1, 2, {3, 4}},
           notary::Deletion{5}, notary::Query{6}, notary::EtcdTest{}})
    check(Request{300, body}, notary::decode_request);
  for (const Reply::Body& body :
       std::vector<Reply::Body>{notary::Presence{{"a", "b:1", 1, 2}, true, false},
                                Signature{Signature::Verdict::kRefused, 1, 2, {3, 4}, true, record},
                                notary::Held{1, {record, true, 2, {3, 4}}}, notary::Failure{"why"}})
    check(Reply{300, body}, notary::decode_reply);
}

}  // namespace
}  // namespace ccr::testing
