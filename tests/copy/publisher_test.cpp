#include "copy/publisher.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace ccr::copy {
namespace {

using protocol::Datagrams;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct Receiver {
  Receiver() : socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    auto* any = reinterpret_cast<sockaddr*>(&address);
    CCR_CHECK(::bind(socket.get(), any, size) == 0 && ::getsockname(socket.get(), any, &size) == 0);
    name = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  // The first byte of each datagram that was sent before this call.
  std::string take() const {
    sockaddr_in own{};
    socklen_t size = sizeof own;
    auto* any = reinterpret_cast<sockaddr*>(&own);
    CCR_CHECK(::getsockname(socket.get(), any, &size) == 0 &&
              ::sendto(socket.get(), ".", 1, 0, any, size) == 1);
    std::string heard;
    for (char byte = 0; ::recv(socket.get(), &byte, 1, 0) == 1 && byte != '.';) heard += byte;
    return heard;
  }

  Fd socket;
  std::string name;
};

class PublisherTest : public ::testing::Test {
 protected:
  PublisherTest() {
    publisher_.begin_term(term_);
    publish('a', 1);
    publish('b', 2);
  }

  static Bytes datagram(char text, std::string_view destination = "", size_t size = 1) {
    Bytes data(2 + destination.size() + size, text);
    Datagram{1, destination}.write_head(data.data());
    return data;
  }
  void publish(char text, protocol::Index epoch) {
    datagrams_.add(datagram(text));
    datagrams_.end_epoch(epoch);
  }
  std::string send(const Datagrams::Licence& licence) {
    datagrams_.set_licence(licence);
    publisher_.send(term_, datagrams_, listed_, note_);
    return receiver_.take();
  }
  std::string send_through(protocol::Index epoch) { return send({epoch, Time(), Time::max()}); }
  bool begin_term(protocol::Term term) {
    datagrams_ = {};
    return publisher_.begin_term(term_ = term);
  }

  Receiver receiver_;
  std::vector<std::string> listed_{receiver_.name};
  std::vector<std::string> notes_;
  const Publisher::Note note_ = [this](const std::string& text) { notes_.push_back(text); };
  protocol::Term term_ = 5;
  Datagrams datagrams_;
  Publisher publisher_;
};

TEST_F(PublisherTest, OnlyWhatIsReleasedLeaves) {
  EXPECT_EQ(send_through(0), "");
  EXPECT_FALSE(datagrams_.has_released_any());
  EXPECT_EQ(send_through(1), "a");
  EXPECT_TRUE(datagrams_.has_released_any());
  EXPECT_TRUE(publisher_.backlog(Clock::now()));
  EXPECT_EQ(send_through(2), "b");
  EXPECT_FALSE(publisher_.backlog(Clock::now()));
}

// A primary that is deposed ticks no more, and one that stalls goes on with an old time.
TEST_F(PublisherTest, NoneLeavesOnceTheLeaseIsOverThoughNobodyHasSaidSo) {
  EXPECT_EQ(send({2, Time(), Clock::now() - 940ms}), "");
  EXPECT_EQ(send_through(2), "ab");
}

TEST_F(PublisherTest, NoneLeavesWhileAPredecessorsLeaseMayLast) {
  EXPECT_EQ(send({2, Clock::now() + 1h, Time::max()}), "");
  EXPECT_EQ(send_through(2), "ab");
}

TEST_F(PublisherTest, TheNextTermSendsWhatHadEndedAndThenItsProgramsOpening) {
  datagrams_.add(datagram('x'));  // its epoch is undone
  EXPECT_EQ(send({1, Time(), Time()}), "");
  EXPECT_TRUE(begin_term(6));
  publish('d', 4);
  Datagrams opening;
  opening.add(datagram('c'));
  datagrams_.inherit(std::move(opening));
  EXPECT_EQ(send_through(4), "abcd");
  EXPECT_THAT(notes_, IsEmpty());
}

TEST_F(PublisherTest, WhatAnotherPrimaryHasOvertakenIsDroppedWithANote) {
  send_through(0);
  EXPECT_FALSE(begin_term(7));
  EXPECT_EQ(send_through(9), "");
  EXPECT_THAT(notes_, ElementsAre(HasSubstr("dropped 2 of its datagrams to " + receiver_.name)));
}

TEST_F(PublisherTest, TheDestinationThatIsFurthestBehindMakesRoom) {
  const Receiver other;
  listed_.push_back(other.name);
  for (protocol::Index epoch = 3; epoch < 1200; ++epoch) {
    datagrams_.add(datagram('x', other.name, Datagram::kMaxPayload));
    datagrams_.end_epoch(epoch);
    send_through(0);
  }
  publish('c', 1200);
  EXPECT_EQ(send_through(1200), "abc");
  EXPECT_THAT(notes_, ElementsAre(HasSubstr(other.name + ", since 64")));
}

TEST_F(PublisherTest, AWithdrawnDestinationGetsNoMoreAndEveryDropIsCounted) {
  send_through(0);
  listed_.clear();
  EXPECT_EQ(send_through(2), "");
  datagrams_.add(datagram('c', receiver_.name));
  datagrams_.end_epoch(3);
  EXPECT_EQ(send_through(3), "");
  publisher_.give_up(note_);
  EXPECT_THAT(notes_, ElementsAre(HasSubstr("dropped 2 of"), HasSubstr("dropped 1 of")));
}

}  // namespace
}  // namespace ccr::copy
