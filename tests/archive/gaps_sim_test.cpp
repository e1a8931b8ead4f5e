// The archiver's own rules for gaps and bases, against hosts and a store that fail at random. Once all have
// returned, the archive must restore each moment, or name it; and name none unless a disk has lost it.
#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "archive/base_writer.h"
#include "archive/progress.h"
#include "archive/retrieval.h"
#include "archive/trail.h"
#include "tests/archive/flaky_store.h"
#include "tests/archive/sim_site.h"

namespace ccr::archive {
namespace {

using protocol::Index;

// The turns of an Archiver's threads, one at a time.
class SimArchiver {
 public:
  SimArchiver(SimSite& site, const Archive& archive) : site_(site), archive_(archive) {}

  const Progress& progress() const { return progress_; }

  void ship() {
    progress_.record = site_.record();
    const auto step = shipper_.refresh(site_.now()).and_then([&] {
      sources_.set_based(progress_.based(shipper_.last()));
      return shipper_.step(site_.record(), site_.now());
    });
    progress_.on_step(shipper_.last(), step, site_.now());
  }

  void mend() {
    if (!progress_.is_own()) return;
    if (const auto outcome = mender_.step(site_.record(), progress_.last)) progress_.on_survey(*outcome);
  }

  void take_base() {
    const LogHeader& last = progress_.last;
    if (!progress_.is_own() || last.moment.era != last.era) return;
    if (progress_.survey.era != last.era || progress_.survey.has_base) return;
    std::vector<Witness> witnesses;
    for (const protocol::Member& member : site_.record().witnesses()) {
      if (const Result<WitnessState> state = site_.state(member)) witnesses.push_back({member, *state});
    }
    const std::optional<BasePlan> plan = plan_base(last, {}, witnesses, {});
    if (!plan) return;
    std::ignore =
        site_.read_image(plan->witness, plan->as_stored, [&](backup::FileReader& image) -> Result<> {
          const backup::Head head = CCR_TRY(image.read_head());
          BaseWriter base(archive_, last, SimSite::time_of(site_.end()) + 2);
          CCR_TRY(base.copy(head, image));
          return base.commit(head.description, {}, last.number).map([](const Base&) {});
        });
  }

 private:
  SimSite& site_;
  const Archive archive_;
  Sources sources_{site_, archive_.url()};
  Shipper shipper_{archive_, sources_};
  Mender mender_{archive_, site_};
  Progress progress_{site_.record()};
};

struct FollowingSink final : image::StoredSink {
  Result<> begin(const image::StoredHead& head) override {
    last = head.checkpoint.position;
    return {};
  }
  Result<> put(BlockNumber /*block*/, ByteView /*encoded*/) override { return {}; }
  Result<> add(const protocol::Entry& entry) override {
    EXPECT_TRUE(entry.follows(std::exchange(last, entry.position)));
    return {};
  }

  protocol::Position last;
};

std::string describe(const Archive& archive) {
  std::string text;
  const Number end = archive.last_number().value();
  for (Number number = 1; number <= end; ++number) {
    const LogHeader header = archive.read_header(number).value().header;
    text += fmt::format("{} {}: run {}, era {}, entries ({}, {}], moment {} at {}\n", archive.url(), number,
                        header.run, header.era, header.before.index, header.after.index, header.moment.index,
                        header.moment.time);
    if (header.run == number && number > 1) text += describe(archive.stretch_before(number));
  }
  const std::vector<BaseId> bases = archive.bases().value();
  for (const BaseId& id : bases) {
    const Manifest base = archive.read(id).value();
    text += fmt::format("{}: a base of era {} from entry {}\n", archive.url(), base.era, base.usable_from);
  }
  return text;
}

class Trial {
 public:
  explicit Trial(uint64_t seed) : random_(seed) {
    site_.reply();
    archiver_->ship();
  }

  void suffer(bool loses_disks) {
    constexpr int kTurns = 150;
    const std::vector<std::pair<double, std::function<void()>>> moves{
        {10, [&] { site_.reply(); }},
        {1, [&] { site_.resize(); }},
        {1, [&] { site_.replace_witness(random_() % 2); }},
        {3, [&] { site_.set_up(random_() % SimSite::kHosts, false); }},
        {2, [&] { site_.set_up(random_() % SimSite::kHosts, true); }},
        {3, [&] { site_.merge(true); }},
        {3, [&] { site_.delete_former(archiver_->progress().state(site_.now()).end); }},
        {loses_disks ? 1 : 0, [&] { site_.wipe(random_() % SimSite::kHosts); }},
        {loses_disks ? 0.5 : 0, [&] { site_.merge(false); }},
        {2, [&] { store_->fails_in = static_cast<int>(1 + random_() % 20); }},
        {0.5, [&] { archiver_.emplace(site_, archive_); }},
        {static_cast<double>(2 + random_() % 10), [&] { archiver_->ship(); }},
        {4, [&] { archiver_->mend(); }},
        {3, [&] { archiver_->take_base(); }}};
    const auto weights = std::views::keys(moves);
    std::discrete_distribution<size_t> pick(weights.begin(), weights.end());
    for (int turn = 0; turn < kTurns; ++turn, site_.pass(1s)) moves[pick(random_)].second();
  }

  // Returns the holes that are left.
  std::vector<Hole> heal() {
    store_->fails_in = 0;
    for (size_t host = 0; host < SimSite::kHosts; ++host) site_.set_up(host, true);
    site_.reply();
    const Progress& progress = archiver_->progress();
    const auto is_done = [&] { return progress.state(site_.now()).end == site_.end(); };
    for (int turn = 0; turn < 200 && !is_done(); ++turn, site_.pass(1s)) {
      archiver_->ship();
      archiver_->mend();
      archiver_->take_base();
    }
    EXPECT_TRUE(is_done()) << progress.state(site_.now()).problem;
    return progress.survey.holes;
  }

  void check(const std::vector<Hole>& holes) const {
    SCOPED_TRACE(describe(archive_));
    std::vector<Index> told;
    bool has_gap = false;
    const auto on_reply = [&](const Reply& reply) -> Result<> {
      told.push_back(std::stoull(std::string(as_text(reply.data))));
      return {};
    };
    ASSERT_TRUE(
        read_trail(archive_, {}, {on_reply, [&](const Seam& seam) { has_gap |= seam.may_hide_replies(); }}));
    EXPECT_TRUE(std::ranges::adjacent_find(told, std::greater_equal()) == told.end());
    EXPECT_EQ(has_gap, told.size() != site_.end());
    EXPECT_TRUE(!has_gap || !holes.empty());
    for (Index index = 1; index <= site_.end(); ++index) {
      const UnixMicros time = SimSite::time_of(index);
      const Result<> restored =
          restore(index, time + static_cast<UnixMicros>(index < site_.end() ? index % 2 * 50 : 0));
      const auto names_it = [&](const Hole& hole) { return hole.from <= time + 50 && time <= hole.to; };
      EXPECT_TRUE(restored || std::ranges::any_of(holes, names_it))
          << index << ": " << restored.error().message;
    }
  }

  bool has_stretch() const {
    return std::ranges::any_of(std::views::keys(store_->objects),
                               [](const std::string& name) { return name.starts_with(kStretchesFolder); });
  }

 private:
  Result<> restore(Index index, UnixMicros time) const {
    Retrieval retrieval(archive_, CCR_TRY(restore_point_at(archive_, time)));
    const uint64_t conversion = CCR_TRY(retrieval.read_head()).description.spec.conversion;
    FollowingSink sink;
    CCR_TRY(retrieval.put_into(sink));
    EXPECT_EQ(sink.last.index, index);
    EXPECT_EQ(conversion, site_.conversion_of(index)) << index;
    return {};
  }

  std::mt19937_64 random_;
  SimSite site_;
  const std::shared_ptr<FlakyStore> store_ = std::make_shared<FlakyStore>();
  const Archive archive_{store_, "sim", {}};
  std::optional<SimArchiver> archiver_{std::in_place, site_, archive_};
};

constexpr uint64_t kSeeds = 12;

uint64_t setting(const char* name, uint64_t otherwise) {
  const char* given = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return given != nullptr ? std::stoull(given) : otherwise;
}

TEST(GapsSimulation, NoMomentIsLostWhileHostsAreOnlyAway) {
  int stretches = 0;
  for (uint64_t seed = setting("CCR_FIRST_SEED", 0); seed < setting("CCR_SEEDS", kSeeds) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    trial.suffer(false);
    const std::vector<Hole> holes = trial.heal();
    EXPECT_EQ(Survey{.holes = holes}.describe_holes(), "");
    trial.check(holes);
    stretches += trial.has_stretch() ? 1 : 0;
  }
  EXPECT_GT(stretches, 0);
}

// Bug 14301, and those in journal/archive-holes.md.
TEST(GapsSimulation, SeedsThatHaveShownBugs) {
  for (const auto& [seed, loses_disks] :
       {std::pair(39, false), {43, false}, {20, true}, {21, true}, {63, true}}) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    trial.suffer(loses_disks);
    trial.check(trial.heal());
  }
}

TEST(GapsSimulation, EachMomentThatADiskHasLostIsNamed) {
  size_t named = 0;
  for (uint64_t seed = setting("CCR_FIRST_SEED", 0); seed < setting("CCR_SEEDS", kSeeds) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    trial.suffer(true);
    const std::vector<Hole> holes = trial.heal();
    trial.check(holes);
    named += holes.size();
  }
  EXPECT_GT(named, 0U);
}

}  // namespace
}  // namespace ccr::archive
