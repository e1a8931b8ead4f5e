// `ccr replies`.
#include "archive/trail.h"
#include "base/base64.h"
#include "base/json.h"
#include "cli/archive_flags.h"
#include "cli/archive_origin.h"
#include "cli/command.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

constexpr size_t kPrintedAtOnce = 64 * kKiB;

// As `printf %b` reads it.
std::string escaped(ByteView bytes) {
  std::string text;
  for (const uint8_t byte : bytes) {
    if (const size_t special = std::string_view("\\\r\n").find(static_cast<char>(byte));
        special != std::string_view::npos) {
      text += {'\\', "\\rn"[special]};
    } else if (byte < ' ' || byte > '~') {
      text += fmt::format("\\x{:02x}", byte);
    } else {
      text += static_cast<char>(byte);
    }
  }
  return text;
}

std::string describe(const archive::Seam& seam) {
  using enum archive::Seam::Kind;
  const std::string from = format_timestamp(seam.from);
  const std::string to = format_timestamp(seam.to);
  const std::string between = fmt::format("between {} and {}", from, to);
  switch (seam.kind) {
    case kStart:
    case kLateStart:
      return "the archive begins only at " + to;
    case kHandOver:
      return "it was handed over to another site " + between;
    case kSetback:
      return fmt::format("the clock went back from {} to {}", from, to);
    case kClockWasAhead:
      return fmt::format(
          "the clock went back from {} to {}, and --until leaves out the replies just before that", from, to);
    case kGap:
      return "the archive has a gap " + between;
    case kForcedRecovery:
      return "it was recovered by force, so the archive has a gap " + between;
    case kForcedTakeOver:
      return "another site took it over by force, so the archive has a gap " + between;
    case kEnd:
      break;
  }
  return "the archive ends at " + from;
}

class RepliesCommand : public Command {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(
        parent, "replies", "Print what a workload told its clients, from its archive",
        "  ccr replies /mnt/vault/book\n"
        "  ccr replies s3://vault/ccr/book --since 2027-01-08T09:30:00Z --until 2027-01-08T09:31:00Z --json");
    required(app->add_option("ARCHIVE", url_, "URL/NAME")->type_name(""));
    add_time(*app, "--since", since_, "Leave out earlier ones");
    add_time(*app, "--until", until_, "Leave out later ones (now)");
    app->add_flag("--json", json_, "Print a line of JSON for each, with its data in base64");
    add_key_file(*app, key_file_);
    return app;
  }

  bool joins_cluster() const override { return false; }

  Result<> check_usage(const Common& /*common*/) const override {
    return since_ && until_ && *since_ > *until_ ? fail("--since is after --until") : Result<>();
  }

  Result<> run(const Common& common) override {
    const archive::Archive archive = CCR_TRY(open_archive(url_, key_file_, common.stop));
    const auto on_reply = [&](const archive::Reply& reply) -> Result<> {
      text_ += line_of(reply);
      if (text_.size() < kPrintedAtOnce) return {};
      print(std::exchange(text_, {}));
      return check_output();
    };
    const archive::TrailVisitor visitor{
        on_reply, std::bind_front(&RepliesCommand::on_seam, this),
        [] { note("warning: it publishes datagrams, and the trail has none of those"); }};
    const archive::Period period{since_, until_, std::chrono::system_clock::now().time_since_epoch() / 1us};
    CCR_TRY(await_time(archive, period.end(), common.stop));
    Result<> outcome = archive::read_trail(archive, period, visitor);
    print(text_);
    CCR_TRY(outcome);
    CCR_TRY(check_output());
    return gap_.empty() ? Result<>() : fail("the trail is not whole: {}", gap_);
  }

 private:
  static Result<> check_output() {
    return output_closed() ? fail("cannot write to standard output") : Result<>();
  }

  std::string line_of(const archive::Reply& reply) {
    if (std::exchange(time_, reply.time) != reply.time) time_text_ = format_timestamp(reply.time);
    if (!json_)
      return fmt::format("{} {} {} {}\n", time_text_, reply.connection,
                         reply.address.empty() ? "-" : escaped(as_bytes(reply.address)), escaped(reply.data));
    return fmt::format(R"({{"time":"{}","connection":{},"address":{},"data":"{}"}})"
                       "\n",
                       time_text_, reply.connection,
                       json_text(reply.address.empty() ? Json() : Json(reply.address)),
                       to_base64(as_text(reply.data)));
  }

  void on_seam(const archive::Seam& seam) {
    print(std::exchange(text_, {}));
    note(describe(seam));
    if (seam.may_hide_replies()) gap_ = describe(seam);
  }

  std::string url_;
  std::optional<UnixMicros> since_;
  std::optional<UnixMicros> until_;
  bool json_ = false;
  Path key_file_;
  std::string text_;  // not yet printed
  std::optional<UnixMicros> time_;
  std::string time_text_;
  std::string gap_;  // the last
};

}  // namespace

std::unique_ptr<Command> replies_command() { return std::make_unique<RepliesCommand>(); }

}  // namespace ccr::cli
