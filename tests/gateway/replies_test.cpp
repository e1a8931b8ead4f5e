#include "gateway/replies.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/file.h"

namespace ccr::gateway {
namespace {

TEST(Replies, BacklogsShareAMulticastAndKeepItsPlace) {
  const Bytes payload(40'000, 'm');
  Replies replies;
  std::array<Replies::Chain, 3> chains;
  std::array<Backlog, 3> backlogs;
  replies.add(chains[0], as_bytes("before"));
  for (Replies::Chain& chain : chains) replies.add(chain, payload);
  replies.add(chains[0], as_bytes("after"));
  for (size_t i = 0; i < chains.size(); ++i) replies.move_to(chains[i], backlogs[i]);
  replies.clear();
  EXPECT_EQ(backlogs[1].contents().at(0).view().data(), backlogs[2].contents().at(0).view().data());

  std::array<int, 2> pair{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()), 0);
  const Fd own(pair[0]), peer(pair[1]);
  const std::string expected = "before" + std::string(as_text(payload)) + "after";
  ASSERT_EQ(backlogs[0].send_to(own.get()).value().bytes, expected.size());
  std::string got(expected.size(), 0);
  ASSERT_EQ(::recv(peer.get(), got.data(), got.size(), MSG_WAITALL), got.size());
  EXPECT_EQ(got, expected);
}

}  // namespace
}  // namespace ccr::gateway
