#include "guests/matcher/options.h"

#include <CLI/CLI.hpp>
#include <cstdio>

#include "guests/fix/values.h"
#include "guests/matcher/feed/trades.h"
#include "guests/matcher/history.h"

namespace ccr::matcher {
namespace {

std::chrono::seconds parse_time_of_day(const std::string& text) {
  const std::string whole = text.size() == 5 ? text + ":00" : text;
  const std::optional<int64_t> ms =
      whole.size() == 8 ? fix::parse_timestamp_ms("19700101-" + whole) : std::nullopt;
  if (!ms) throw CLI::ValidationError("--reset-at", text + " is not a time of day as HH:MM or HH:MM:SS");
  return std::chrono::seconds(*ms / 1000);
}

}  // namespace

Options parse_options(int argc, char** argv) {
  constexpr size_t kMaxSymbols = 10'000'000;
  constexpr size_t kMaxBytes = size_t{512} << 30;
  constexpr size_t kPrefillPerHistoryByte = 16;

  Options options;
  std::string stores = "plain";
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
  // `declared` saves a tenth of the raw delta, but no CPU and hardly any bytes on the link. It is off since
  // real servers have plain stores. Turn it on to measure the compiler's pass
  // (journal/instrumented-stores.md).
  app.add_option("--stores", stores, "Write state with plain stores (default) or with ccr_store")
      ->check(CLI::IsMember({"declared", "plain"}));
  // Both are off unless a venue asks (journal/matcher.md). The first admits engines on a daily schedule, and
  // would surprise those that keep their numbers. The second admits engines that send tags of their own, and
  // lets a mistyped tag pass.
  app.add_option_function<std::string>(
      "--reset-at", [&](const std::string& text) { options.reset_at = parse_time_of_day(text); },
      "Start sequence numbers again each day at HH:MM[:SS], UTC");
  app.add_flag("--allow-user-tags", options.allow_user_tags,
               "Ignore tags from 5000 up, and do not reject them");
  app.add_option("--credentials", options.credentials,
                 "Check each Logon's Password against these NAME:HASH lines")
      ->type_name("FILE")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  // It admits engines that send no Password. It is off since anybody can then log on as any absent trader, so
  // turn it on only where nobody else reaches the port (journal/matcher-door.md).
  app.add_flag("--open", options.is_open, "Check no Password: anybody can log on as any absent trader")
      ->excludes("--credentials");
  // No order then trades while its owner cannot watch it. It is off since traders may count on orders that
  // rest overnight, so turn it on where the venue's terms say so (journal/matcher-door.md).
  app.add_flag("--cancel-on-disconnect", options.cancel_on_disconnect,
               "Cancel a session's orders when its connection ends");
  // It gives market data by UDP. It is off since each trade then costs its host a send, so turn it on only if
  // somebody listens (journal/publishing.md).
  app.add_flag("--publish-trades", publishes_trades, "Send each trade to the workload's --publish");
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    std::exit(app.exit(help));
  } catch (const CLI::ParseError& error) {
    std::fprintf(stderr, "ccr-matcher: %s\n", error.what());
    std::exit(2);
  }

  options.stores = stores == "plain" ? StoreMode::kPlain : StoreMode::kDeclared;
  options.history_is_given = !history->empty();
  if (history->empty()) {
    options.history_bytes = std::max(options.history_bytes, options.prefill_bytes / kPrefillPerHistoryByte);
  }
  return options;
}

}  // namespace ccr::matcher
