#include "copy/bookings.h"

#include <gtest/gtest.h>

#include "copy/descriptor_budget.h"

namespace ccr::copy {
namespace {

class BookingsTest : public testing::Test {
 protected:
  bool books(protocol::Role role, uint64_t amount, bool rests = false) {
    return bookings.next_for({static_cast<protocol::CopyId>(role), role}, {1, amount}, rests, now)
        .has_value();
  }
  void answer(protocol::CopyId replica, const Room& room) {
    bookings.next_for({replica}, {1}, false, now);
    bookings.on_room(replica, room_in(to_message(room)).value_or(Room()));
  }

  Bookings bookings;
  Time now{1h};
};

TEST_F(BookingsTest, GrowthIsToldAtOnceAndTheRestLater) {
  using enum protocol::Role;
  EXPECT_TRUE(books(kWitness, 0));
  EXPECT_FALSE(books(kWitness, kMiB));
  EXPECT_TRUE(books(kWitness, 10 * kMiB));
  EXPECT_FALSE(books(kWitness, 0));
  EXPECT_TRUE(books(kStandby, 0));
  EXPECT_FALSE(books(kStandby, 1));
  now += 10ms;
  EXPECT_TRUE(books(kWitness, 0, true));
  EXPECT_TRUE(books(kStandby, 1, true));
  now += 1s;
  EXPECT_FALSE(books(kWitness, 0, true));
  EXPECT_TRUE(books(kWitness, 0));
}

TEST_F(BookingsTest, TheTightestReplicaSetsEachLimitWhileItIsOne) {
  answer(1, {.disk_bytes = 100 * kMiB});
  answer(2, {.disk_bytes = kGiB});
  answer(3, {.connections = 70});
  bookings.forget_the_others();
  const ClientLimits limits = bookings.limits(30 * kMiB);
  EXPECT_EQ(limits.epoch_bytes, 70 * kMiB);
  EXPECT_EQ(limits.stored_bytes, 50 * kMiB);
  EXPECT_EQ(limits.unconfirmed_bytes, 25 * kMiB);
  EXPECT_EQ(limits.connections, 70U);

  bookings.next_for({2}, {1}, false, now);
  bookings.forget_the_others();
  EXPECT_EQ(bookings.limits(0).epoch_bytes, kGiB);
  EXPECT_EQ(bookings.limits(0).connections, kMostConnections);
}

TEST_F(BookingsTest, AFullDiskResetsNoModestClient) {
  answer(1, {.disk_bytes = 0});
  EXPECT_EQ(bookings.limits(kGiB).epoch_bytes, Bookings::kLeastDiskBytes);
  EXPECT_EQ(bookings.limits(kGiB).stored_bytes, Bookings::kLeastDiskBytes / 2);
}

TEST_F(BookingsTest, AReplicaThatNeverAnswersSetsNoLimit) {
  books(protocol::Role::kWitness, 0);
  EXPECT_EQ(bookings.limits(0).epoch_bytes, UINT64_MAX);
  EXPECT_EQ(bookings.limits(0).stored_bytes, kGiB);
}

TEST(DescriptorBudget, AddressesShareThreeQuartersAndLeaveSomeForTheNext) {
  DescriptorBudget budget([] { return 1200; });
  DescriptorBudget::Account first(budget);
  first.book(first.most());
  EXPECT_EQ(first.count(), 600U);
  {
    DescriptorBudget::Account second(budget);
    EXPECT_EQ(second.most(), 200U);
    second.book(450);
    EXPECT_FALSE(second.is_overdrawn());
    second.book(451);
    first.book(600);
    EXPECT_TRUE(second.is_overdrawn());
    EXPECT_FALSE(first.is_overdrawn());
    EXPECT_EQ(DescriptorBudget::Account(budget).most(), 0U);
    EXPECT_FALSE(DescriptorBudget::Account(budget).is_overdrawn());
  }
  EXPECT_EQ(first.most(), 600U);
}

}  // namespace
}  // namespace ccr::copy
