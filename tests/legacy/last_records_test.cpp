#include "witness/last_records.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/hash.h"

namespace ccr::witness {
namespace {

using protocol::Record;
using testing::ElementsAre;

const Record kBook{.spec = {.id = 5, .name = "book"}, .version = 7, .primary = {.id = 1, .host = "a1"}};

std::vector<Record> load_from(const Path& data) {
  LastRecords records(data);
  records.load();
  return records.list();
}

TEST(LastRecords, KeepTheLatestAcrossARestartUntilTheyAreForgotten) {
  const Path data = Path(testing::TempDir()) / fmt::format("ccr-records-{:x}", random_id());
  LastRecords records(data);
  const std::jthread writer(std::bind_front(&LastRecords::run, &records));
  records.note(kBook);
  records.note({.spec = kBook.spec, .version = 6});
  records.note({.spec = {.id = 6}});
  records.await_saved(6, 1min);
  records.forget(6);
  for (const protocol::WorkloadId workload : {5, 6}) records.await_saved(workload, 1min);
  EXPECT_THAT(load_from(data), ElementsAre(kBook));
  std::filesystem::remove_all(data);
}

TEST(LastRecords, LeaveThoseWithNotariesToTheNotaries) {
  LastRecords records(testing::TempDir());
  records.note(kBook);
  records.note({.spec = kBook.spec, .version = 9, .notaries = {{.host = "a1"}}});
  EXPECT_THAT(records.list(), ElementsAre(kBook));
}

TEST(LastRecords, OneThatTheDiskRefusedIsSavedOnceItCanBe) {
  const Path data = Path(testing::TempDir()) / fmt::format("ccr-records-{:x}", random_id());
  ASSERT_TRUE(make_private_directory(data));
  ASSERT_TRUE(replace_file(data / "records", as_bytes("in the way")));
  {
    LastRecords records(data);
    const std::jthread writer(std::bind_front(&LastRecords::run, &records));
    records.note(kBook);
    records.await_saved(kBook.spec.id, 1min);
    std::filesystem::remove(data / "records");
    const Path file = data / "records" / "0000000000000005";
    for (const Time limit = Clock::now() + 30s; !std::filesystem::exists(file) && Clock::now() < limit;)
      std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(load_from(data), ElementsAre(kBook));
  std::filesystem::remove_all(data);
}

TEST(LastRecords, OfVersion1StillOpen) {
  EXPECT_THAT(load_from(Path(CCR_SAMPLES) / "records-v1"), ElementsAre(kBook));
}

}  // namespace
}  // namespace ccr::witness
