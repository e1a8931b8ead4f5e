#include "copy/notebook.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "base/hash.h"

namespace ccr::copy {
namespace {

using protocol::Released;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using witness::Note;

class Notes : public testing::Test {
 protected:
  Notes() { std::filesystem::create_directory(folder_); }
  ~Notes() override { std::filesystem::remove_all(folder_); }

  // What a host would find if it restarted now.
  std::vector<Note> after_restart() const {
    Notebook restarted(folder_);
    restarted.load();
    return restarted.due_orphans(Clock::now());
  }

  Bytes both_files() const {
    Bytes bytes = read_file(folder_ / "progress-0", kMiB).value();
    append(bytes, read_file(folder_ / "progress-1", kMiB).value());
    return bytes;
  }

  const Path folder_ = Path(testing::TempDir()) / fmt::format("ccr-notes-{:x}", random_id());
  const protocol::Spec spec_{.id = 5, .name = "book"};
  Notebook notebook_{folder_};
};

TEST_F(Notes, OfAThousandCopiesReachTheDiskAndThenCostNoWrite) {
  const std::jthread writer(std::bind_front(&Notebook::run, &notebook_));
  std::deque<Notebook::Pen> pens;
  for (protocol::CopyId copy = 1; copy <= 1000; ++copy) pens.emplace_back(notebook_, copy, spec_);
  const auto step = [&] {
    for (Notebook::Pen& pen : pens) pen.write(Released{0, 1, 698});
    std::this_thread::sleep_for(kNoteInterval / 2);
  };
  for (const Time limit = Clock::now() + 30s; after_restart().size() < pens.size(); step())
    ASSERT_LT(Clock::now(), limit);
  EXPECT_EQ(after_restart().back(), (Note{1000, 5, "book", {0, 1, 698}}));

  const Bytes before = both_files();
  for (int turn = 0; turn < 6; ++turn) step();
  EXPECT_TRUE(both_files() == before);
}

TEST_F(Notes, AreOrphansOnlyWhileNoCopySpeaksForThem) {
  const auto orphans = [&] { return notebook_.due_orphans(Clock::now() + 1min); };
  {
    Notebook::Pen pen(notebook_, 1, spec_);
    pen.write(Released{0, 1, 547});
    EXPECT_THAT(orphans(), IsEmpty());
    pen.write(std::nullopt);
    const Note early = orphans().at(0);
    pen.write(Released{0, 2, 698});
    EXPECT_THAT(orphans(), IsEmpty());
    pen.write(std::nullopt);
    notebook_.erase(early);
    EXPECT_EQ(orphans().size(), 1U) << "a later note is not settled by an earlier one";
    pen.write(Released{0, 2, 700});
  }
  ASSERT_THAT(orphans(), ElementsAre(Field(&Note::released, Released{0, 2, 700})));
  notebook_.erase(orphans().front());
  EXPECT_THAT(orphans(), IsEmpty());
}

}  // namespace
}  // namespace ccr::copy
