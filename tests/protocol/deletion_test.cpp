#include "protocol/replication/deletion.h"

#include <gtest/gtest.h>

namespace ccr::protocol {
namespace {

using enum Fate;

Deposit log_through(Mark last, GenerationId generation = 0) {
  return Deposit::of_log({.generation = generation, .last = last});
}

class Deletion : public testing::Test {
 protected:
  Fate fate(const Deposit& deposit) const { return fate_of(deposit, sealed, is_serving); }

  Lookup sealed{.record = {.replicas = {{1, Role::kWitness, "a"}, {2, Role::kWitness, "b"}},
                           .lagging = {{3, Role::kWitness, "c"}},
                           .notaries = {{"a"}},
                           .floor = {2, 30}},
                .is_latest = true};
  bool is_serving = true;
  const Deposit copy = Deposit::of_copy(9, {});
  const Deposit log = log_through({2, 30});
};

TEST_F(Deletion, TwoWitnessesThatWorkSupersedeWhatIsNotInUse) {
  for (const Deposit& one : {copy, log, log_through({1, 40})}) EXPECT_EQ(fate(one), kSuperseded);
  for (const Deposit& one :
       {Deposit::of_copy(1, {}), Deposit::of_copy(3, {}), log_through({2, 31}), log_through({1, 1}, 1)})
    EXPECT_EQ(fate(one), kStays);
}

TEST_F(Deletion, OneWitnessAndALaggardDoNot) {
  sealed.record.replicas[1].role = Role::kStandby;
  for (const Deposit& one : {copy, log}) EXPECT_EQ(fate(one), kStays);
}

TEST_F(Deletion, NorDoTwoThatAreOnlyRecorded) {
  is_serving = false;
  for (const Deposit& one : {copy, log}) EXPECT_EQ(fate(one), kStays);
}

TEST_F(Deletion, NorARecordThatMayNotBeTheLast) {
  sealed.is_latest = false;
  for (const Deposit& one : {copy, log}) EXPECT_EQ(fate(one), kStays);
}

TEST_F(Deletion, OnlyADeletedWorkloadNeedsNoRecord) {
  for (const Deposit& one : {copy, log}) {
    EXPECT_EQ(fate_of(one, {Lookup::State::kDeleted}, false), kDeleted);
    for (const Lookup::State state : {Lookup::State::kMissing, Lookup::State::kUnsealed}) {
      sealed.state = state;
      EXPECT_EQ(fate(one), kStays);
    }
  }
}

TEST_F(Deletion, AForcedRecoverySupersedesOnlyWhatItSaw) {
  sealed.record.generation = 1;
  sealed.record.generation_id = 77;
  sealed.record.outdone = {log_through({1, 5}).id};
  for (const Deposit& one : {copy, log}) EXPECT_EQ(fate(one), kPassedOver);
  for (const Deposit& one :
       {Deposit::of_copy(9, sealed.record), log_through({1, 5}), log_through({2, 30}, 77)})
    EXPECT_EQ(fate(one), kSuperseded);
}

}  // namespace
}  // namespace ccr::protocol
