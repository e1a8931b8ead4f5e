#include "guests/matcher/options.h"

#include <CLI/CLI.hpp>
#include <cstdio>

#include "guests/matcher/history.h"

namespace ccr::matcher {

Options parse_options(int argc, char** argv) {
  constexpr size_t kMaxSymbols = 10'000'000;
  constexpr size_t kMaxBytes = size_t{512} << 30;
  constexpr size_t kPrefillPerHistoryByte = 16;

  Options options;
  std::string stores = "declared";
  const CLI::AsSizeValue size(/*kb_is_1000=*/false);
  CLI::App app("A FIX 4.4 matching engine with CompID TIDEWATER", "ccr-matcher");
  app.add_option("--symbols", options.symbols, "Trade S0 to S<N-1> (default 1000)")
      ->check(CLI::Range(size_t{1}, kMaxSymbols));
  app.add_option("--prefill", options.prefill_bytes, "Start with this much of orders, accounts and history")
      ->transform(size)
      ->check(CLI::Range(size_t{0}, kMaxBytes));
  const CLI::Option* history =
      app.add_option("--history", options.history_bytes,
                     "Room for resends (default 1/16 of the prefill, at least 32MiB)")
          ->transform(size)
          ->check(CLI::Range(History::kMinBytes, kMaxBytes));
  app.add_option("--seed", options.seed, "Seeds the prefill (default 1)");
  app.add_option("--stores", stores, "Write state with ccr_store (default) or with plain stores")
      ->check(CLI::IsMember({"declared", "plain"}));
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    std::exit(app.exit(help));
  } catch (const CLI::ParseError& error) {
    std::fprintf(stderr, "ccr-matcher: %s\n", error.what());
    std::exit(2);
  }

  options.stores = stores == "plain" ? StoreMode::kPlain : StoreMode::kDeclared;
  if (history->empty()) {
    options.history_bytes = std::max(options.history_bytes, options.prefill_bytes / kPrefillPerHistoryByte);
  }
  return options;
}

}  // namespace ccr::matcher
