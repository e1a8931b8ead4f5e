#include "host/running_program.h"
#include "base/hash.h"
#include "channel/file_request.h"

namespace ccr::host {
namespace {

constexpr Duration kAnswerLimit = 30s;

// Only a new term empties the guest's ring, and that costs the clients of a halted workload nothing.
Result<bool> withdraw(const CopyRef& primary, EventKind kind, protocol::Queries::Id id) {
  return primary.call([&](Copy& copy) -> Result<bool> {
    if (copy.primary() == nullptr || copy.primary()->queries().withdraw(id)) return true;
    if (kind != EventKind::kSignal || !copy.node()->record().is_suspended()) return false;
    if (!copy.primary()->stopping())
      copy.primary()->stop("its halted guest must not get a signal that has failed");
    return true;
  });
}

Result<Bytes> ask(const CopyRef& primary, EventKind kind, ByteView data) {
  const protocol::Spec& spec = primary.spec();
  if (spec.streams != protocol::StreamKind::kPaced) return fail("its program has no main");
  const protocol::Queries::Id id = random_id();
  Result<Bytes> answer = primary.wait<Bytes>(kAnswerLimit, [&](Copy& copy, const Promise<Bytes>& promise) {
    if (copy.primary() == nullptr) return;
    if (const protocol::Record& record = copy.node()->record(); record.is_suspended())
      return promise->set_value(fail("it is halted: {}", record.why_suspended()));
    copy.primary()->queries().add(
        kind, Bytes(data.begin(), data.end()),
        [promise](Result<Bytes> result) { promise->set_value(std::move(result)); }, id);
  });
  if (answer || answer.error().code != ETIMEDOUT) return answer;
  const bool may_arrive = withdraw(primary, kind, id) != true && kind == EventKind::kSignal;
  return fail("its program has not answered{}; see `ccr status {}`",
              may_arrive ? ", and may still get the signal" : "", spec.name);
}

}  // namespace

Result<> signal_program(const CopyRef& primary, uint32_t number, bool is_forced) {
  if (!is_forced && (number == SIGKILL || channel::asks_to_end(number)))
    return fail("all that its program does not save would be lost, so that signal needs --force");
  return ask(primary, EventKind::kSignal, data_of(number)).map([](const Bytes&) {});
}

Result<Bytes> read_programs_file(const CopyRef& primary, const std::string& path) {
  Result<Bytes> answer = ask(primary, EventKind::kReadFile, as_bytes(path));
  // A layer of 0.5.0 takes a request for an empty path.
  if (answer || !channel::is_file_request(as_bytes(path)) ||
      answer.error().message != ::strerrordesc_np(ENOENT))
    return answer;
  Bytes refusal;
  Writer(refusal).fixed(channel::FileAnswer{.is_refused = 1});
  append(refusal, as_bytes("its program was linked with ccr 0.5: link it again, and restart it"));
  return refusal;
}

Result<std::optional<copy::RestartDoubts>> judge_stopped_program(const CopyRef& primary) {
  return primary.call([](Copy& copy) -> Result<std::optional<copy::RestartDoubts>> {
    const protocol::Record& record = copy.node()->record();
    copy::RestartDoubts doubts;
    if (!record.halted.empty() || record.is_suspended()) {
      doubts.add(fmt::format("its program is halted, and cannot save its memory ({})",
                             record.halted.empty() ? record.why_suspended() : record.halted));
    } else if (copy.driver() != nullptr && copy.driver()->programs_ending()) {
      doubts.judge_ending(*copy.driver()->programs_ending());
    } else {
      return std::nullopt;
    }
    return doubts;
  });
}

}  // namespace ccr::host
