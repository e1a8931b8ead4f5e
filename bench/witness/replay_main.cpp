// Times each way of reading a witness's folder whose host has stopped.
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "base/units.h"
#include "image/digest.h"
#include "resync/rebuild.h"
#include "witness/manifest.h"
#include "witness/store.h"

namespace ccr::bench {
namespace {

const witness::Options kNeverMerge{.may_merge = false};
constexpr uint64_t kBytesPerCount = 512;  // of getrusage

Result<> measure(std::string_view name, const std::function<Result<>()>& work) {
  rusage before{};
  rusage after{};
  ::getrusage(RUSAGE_SELF, &before);
  const Time began = Clock::now();
  const std::clock_t cpu = std::clock();
  CCR_TRY(work());
  ::getrusage(RUSAGE_SELF, &after);
  fmt::print("{:<8} {:6.2f} s, {:6.2f} s of CPU, read {}, wrote {}\n", name, to_seconds(Clock::now() - began),
             static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC,
             format_size((after.ru_inblock - before.ru_inblock) * kBytesPerCount),
             format_size((after.ru_oublock - before.ru_oublock) * kBytesPerCount));
  return {};
}

Result<> restore(witness::Store& store, const witness::Recovered& copy) {
  const auto rebuild = CCR_TRY(image::Image::create(copy.spec.image_bytes).and_then([](auto image) {
    return resync::Rebuild::into(std::move(image), [](uint64_t) { return true; });
  }));
  CCR_TRY(store.read_stored(copy.base.index, witness::Pace::full_speed(), *rebuild));
  CCR_TRY(rebuild->finish());
  return {};
}

Result<> verify(witness::Store& store, protocol::Index index) {
  const std::unique_ptr<image::Snapshot> snapshot = CCR_TRY(store.snapshot(index));
  CCR_TRY(image::digest_of(*snapshot));
  return {};
}

Result<> back_up(witness::Store& store, protocol::Index index) {
  const std::shared_ptr<witness::Pace> pace = store.backup_pace();
  return CCR_TRY(store.snapshot(index, *pace))->walk([](BlockNumber, const uint8_t* contents) {
    thread_local Bytes encoded;
    encoded.clear();
    codec::encode_block(contents, codec::PageSet().set(), encoded);
    return Result<>();
  });
}

Result<> run(const Path& folder) {
  const witness::Store::Opened opened = CCR_TRY(witness::Store::open(folder, kNeverMerge));
  witness::Store& store = *opened.store;
  const protocol::Index last = opened.recovered.base.index;
  const witness::Manifest manifest = CCR_TRY(witness::Manifest::load({folder}));
  fmt::print("{} in all; the image has {}, and the log {} entries\n", format_size(store.disk_bytes()),
             format_size(manifest.stored_bytes()), last - manifest.checkpoint.position.index);
  CCR_TRY(measure("restore", [&] { return restore(store, opened.recovered); }));
  CCR_TRY(measure("verify", [&] { return verify(store, last); }));
  return measure("backup", [&] { return back_up(store, last); });
}

}  // namespace
}  // namespace ccr::bench

int main(int argc, char** argv) {
  CLI::App app("Times a restore, a verify and a backup of a witness's files");
  ccr::Path folder;
  app.add_option("FOLDER", folder, "witness/ID in a stopped host's data")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);
  const ccr::Result<> done = ccr::bench::run(folder);
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}
