#include "copy/last_records.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/hash.h"

namespace ccr::copy {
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

TEST(LastRecords, OfVersion1StillOpen) {
  EXPECT_THAT(load_from(Path(CCR_SAMPLES) / "records-v1"), ElementsAre(kBook));
}

}  // namespace
}  // namespace ccr::copy
