#include "host/running_program.h"

#include <csignal>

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

Result<bool> has_ended(Copy& copy) {
  const protocol::Record& record = copy.node()->record();
  return !record.halted.empty() || record.is_suspended() ||
         (copy.driver() != nullptr && copy.driver()->has_program_ended());
}

// The answer would say only whether it had ended already, and does not come while replies are held.
Result<> ask_to_end(Copy& copy) {
  constexpr uint32_t kSignal = SIGTERM;
  if (copy.primary() == nullptr) return fail("its primary has changed");
  const ByteView data = data_of(kSignal);
  copy.primary()->queries().add(EventKind::kSignal, Bytes(data.begin(), data.end()),
                                [](const Result<Bytes>&) {});
  return {};
}

}  // namespace

Result<> signal_program(const CopyRef& primary, uint32_t number) {
  return ask(primary, EventKind::kSignal, data_of(number)).map([](const Bytes&) {});
}

Result<Bytes> read_programs_file(const CopyRef& primary, const std::string& path) {
  return ask(primary, EventKind::kReadFile, as_bytes(path));
}

Result<> end_program(const CopyRef& primary, const std::function<Result<>()>& may_go_on) {
  if (CCR_TRY(primary.call(has_ended))) return {};
  CCR_TRY(primary.call(ask_to_end));
  while (!CCR_TRY(primary.call(has_ended))) {
    if (const Result<> patient = may_go_on(); !patient) {
      return fail(
          "its program has not ended after SIGTERM ({}); `ccr signal {} KILL` ends it without its help",
          patient.error().message, primary.spec().name);
    }
    std::this_thread::sleep_for(1ms);
  }
  return may_go_on();
}

}  // namespace ccr::host
