#include "host/running_program.h"

namespace ccr::host {
namespace {

constexpr Duration kAnswerLimit = 30s;

Result<Bytes> ask(const CopyRef& primary, EventKind kind, ByteView data) {
  const protocol::Spec& spec = primary.spec();
  if (spec.streams != protocol::StreamKind::kPaced) return fail("its program has no main");
  Result<Bytes> answer = primary.wait<Bytes>(kAnswerLimit, [&](Copy& copy, const Promise<Bytes>& promise) {
    if (copy.primary() == nullptr) return;
    if (const protocol::Record& record = copy.node()->record(); record.is_suspended())
      return promise->set_value(fail("it is halted: {}", record.why_suspended()));
    copy.primary()->queries().add(kind, Bytes(data.begin(), data.end()),
                                  [promise](Result<Bytes> result) { promise->set_value(std::move(result)); });
  });
  if (answer || answer.error().code != ETIMEDOUT) return answer;
  return fail("its program has not answered; see `ccr status {}`", spec.name);
}

}  // namespace

Result<> signal_program(const CopyRef& primary, uint32_t number) {
  return ask(primary, EventKind::kSignal, data_of(number)).map([](const Bytes&) {});
}

Result<Bytes> read_programs_file(const CopyRef& primary, const std::string& path) {
  return ask(primary, EventKind::kReadFile, as_bytes(path));
}

Result<bool> has_program_ended(const CopyRef& primary) {
  return primary.call([](Copy& copy) -> Result<bool> {
    const protocol::Record& record = copy.node()->record();
    if (record.halted.find(" on a full heap: ") != std::string::npos)
      return fail("its program is halted on a full heap, and cannot save until `ccr resize` lets it go on");
    return !record.halted.empty() || record.is_suspended() ||
           (copy.driver() != nullptr && copy.driver()->has_program_ended());
  });
}

}  // namespace ccr::host
