#include "legacy/progress_notes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/hash.h"

namespace ccr::legacy {
namespace {

using protocol::Released;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class Notes : public testing::Test {
 protected:
  Notes() { std::filesystem::create_directory(folder_); }
  ~Notes() override { std::filesystem::remove_all(folder_); }

  // What a host would find if it restarted now.
  std::vector<Note> after_restart() const {
    ProgressNotes restarted(folder_);
    restarted.load();
    return restarted.list();
  }

  Bytes both_files() const {
    Bytes bytes = read_file(folder_ / "progress-0", kMiB).value();
    append(bytes, read_file(folder_ / "progress-1", kMiB).value());
    return bytes;
  }

  const Path folder_ = Path(testing::TempDir()) / fmt::format("ccr-notes-{:x}", random_id());
  const protocol::Spec spec_{.id = 5, .name = "book"};
  ProgressNotes notes_{folder_};
};

TEST_F(Notes, OfAThousandCopiesReachTheDiskAndThenCostNoWrite) {
  const std::jthread writer(std::bind_front(&ProgressNotes::run, &notes_));
  for (protocol::CopyId copy = 1; copy <= 1000; ++copy) {
    while (!notes_.try_write(copy, spec_, {0, 1, 698})) std::this_thread::yield();
  }
  for (const Time limit = Clock::now() + 30s; after_restart().size() < 1000;
       std::this_thread::sleep_for(10ms))
    ASSERT_LT(Clock::now(), limit);
  EXPECT_EQ(after_restart().back(), (Note{1000, 5, "book", {0, 1, 698}}));

  const Bytes before = both_files();
  std::this_thread::sleep_for(3 * kNoteInterval);
  EXPECT_TRUE(both_files() == before);
}

TEST_F(Notes, OneThatAReplyWaitsForIsOnTheDiskByItsAnswerAndNeverFalls) {
  std::promise<void> saved;
  const std::jthread writer(std::bind_front(&ProgressNotes::run, &notes_));
  const Note ahead{1, spec_.id, spec_.name, {0, 1, 700}};
  notes_.write_now(ahead, [&] { saved.set_value(); });
  saved.get_future().wait();
  EXPECT_THAT(after_restart(), ElementsAre(ahead));
  while (!notes_.try_write(1, spec_, {0, 1, 547})) std::this_thread::yield();
  EXPECT_THAT(notes_.list(), ElementsAre(ahead));
}

TEST_F(Notes, ALaterOneIsNotSettledByAnEarlierOne) {
  ASSERT_TRUE(notes_.try_write(1, spec_, {0, 1, 547}));
  const Note early = notes_.list().at(0);
  ASSERT_TRUE(notes_.try_write(1, spec_, {0, 2, 700}));
  notes_.erase(early);
  ASSERT_THAT(notes_.list(), ElementsAre(Field(&Note::released, Released{0, 2, 700})));
  notes_.erase(notes_.list().front());
  EXPECT_THAT(notes_.list(), IsEmpty());
}

}  // namespace
}  // namespace ccr::legacy
