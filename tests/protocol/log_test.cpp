#include "protocol/replication/log.h"

#include <gtest/gtest.h>

#include "tests/protocol/samples.h"

namespace ccr::protocol {
namespace {

// `all` has every position since the first, by index.
void expect_agreement(const Log& log, const std::vector<Position>& all, Index base) {
  ASSERT_EQ(log.base(), all[base]);
  ASSERT_EQ(log.last(), all.back());
  const History history = log.history();
  Index epoch_end = base;
  for (Index index = base; index < all.size(); ++index) {
    if (all[index].ends_epoch != 0) epoch_end = index;
    ASSERT_EQ(log.position(index), all[index]);
    ASSERT_EQ(log.last_epoch_end(index), epoch_end);
    ASSERT_EQ(history.term_at(index), all[index].term);
    ASSERT_EQ(log.bytes_between(base, index) + log.bytes_between(index, all.size() - 1), log.bytes());
  }
  ASSERT_FALSE(history.term_at(all.size()));
  ASSERT_FALSE(history.term_at(base - 1));
}

TEST(Log, AgreesWithAListThatForgetsNothing) {
  Random random(1);
  Log log;
  std::vector<Position> all(1);
  Index base = 0;
  Term term = 1;
  for (int round = 0; round < 3000 && !HasFailure(); ++round) {
    const Index somewhere = base + random() % (all.size() - base);
    if (random() % 20 == 0) {
      log.drop_through(base = somewhere);
    } else if (random() % 20 == 0) {
      log.truncate_after(somewhere);
      all.resize(somewhere + 1);
      ++term;
    } else {
      const Entry entry = Entry::after(all.back(), term, random() % 3 == 0, random_bytes(random, 50), {});
      all.push_back(entry.position);
      log.append(entry);
    }
    expect_agreement(log, all, base);
  }
}

TEST(Entry, DoesNotFollowAnotherHistory) {
  const Entry one = Entry::after({}, 1, true, as_bytes("one"), {});
  const Entry other = Entry::after({}, 1, true, as_bytes("other"), {});
  const Entry next = Entry::after(one.position, 1, true, {}, {});
  EXPECT_TRUE(next.follows(one.position));
  EXPECT_FALSE(next.follows(other.position));
}

TEST(Entry, AnAnnotationChangesNeitherPagesNorStreams) {
  for (const std::string_view streams : {"streams", ""}) {
    const Entry entry =
        Entry::after({}, 5, true, as_bytes("pages"), as_bytes(streams), {7s, as_bytes("opens")});
    EXPECT_EQ(as_text(entry.pages()), "pages");
    EXPECT_EQ(as_text(entry.streams()), streams);
    EXPECT_EQ(entry.annotation().unix_time, 7s);
    EXPECT_EQ(as_text(entry.annotation().arrivals), "opens");
    EXPECT_EQ(Entry::after({}, 5, true, {}, as_bytes(streams)).annotation().unix_time, 0s);
  }
}

TEST(Entry, EveryFlippedBitIsNoticed) {
  const Entry entry = Entry::after({}, 5, true, as_bytes("pages"), as_bytes("streams"));
  Bytes written;
  Writer writer(written);
  write_header(writer, entry);
  writer.raw(entry.body.view());
  Reader intact(written);
  EXPECT_EQ(as_text(read_entry(intact).value().streams()), "streams");
  for (size_t bit = 0; bit < written.size() * 8; ++bit) {
    Bytes damaged = written;
    damaged[bit / 8] ^= 1 << bit % 8;
    Reader reader(damaged);
    ASSERT_FALSE(read_entry(reader)) << bit;
  }
}

}  // namespace
}  // namespace ccr::protocol
