#include "host/census.h"

namespace ccr::host {
namespace {

constexpr Duration kAnswerLimit = 500ms;  // `ccr status` waits 750 ms for the whole host

Census::Answer describe(Copy& copy) {
  Census::Answer answer{.disk_bytes = copy.disk_bytes()};
  if (copy.node() != nullptr) answer.role = copy.node()->self().role;
  const protocol::Replica* replica = copy.node() != nullptr ? copy.node()->replica() : nullptr;
  answer.filling = replica != nullptr && !replica->is_filled() && !replica->is_broken();
  if (Result<control::CopyReport> report = copy.report()) answer.report = std::move(*report);
  return answer;
}

// Nothing if the copy stopped before it could answer.
std::optional<Census::Answer> value_of(const std::shared_future<Census::Answer>& answer) {
  try {
    return answer.get();
  } catch (const std::future_error&) {
    return std::nullopt;
  }
}

}  // namespace

Census::Question Census::ask(const CopyRef& copy, Answer previous) {
  std::promise<Answer> promise;
  Question question{copy, promise.get_future(), Clock::now() + kAnswerLimit, std::move(previous)};
  copy.post([promise = std::move(promise)](Copy& asked) mutable { promise.set_value(describe(asked)); });
  return question;
}

std::map<protocol::CopyId, Census::Question> Census::ask_all() {
  const std::lock_guard lock(mutex_);
  std::map<protocol::CopyId, Question> current;
  for (const CopyRef& copy : copies_.list()) {
    const protocol::CopyId id = copy.member().id;
    const auto earlier = questions_.find(id);
    if (earlier == questions_.end()) {
      current.emplace(id, ask(copy, {copy.member().role}));
    } else if (earlier->second.answer.wait_for(0s) == std::future_status::ready) {
      current.emplace(id, ask(copy, value_of(earlier->second.answer).value_or(Answer{})));
    } else {
      current.insert(*earlier);
    }
  }
  return questions_ = std::move(current);
}

std::vector<Census::Row> Census::take() {
  std::vector<Row> rows;
  for (const auto& [id, question] : ask_all()) {
    if (question.answer.wait_until(question.deadline) != std::future_status::ready) {
      rows.push_back({question.copy, question.previous, true});
    } else if (std::optional<Answer> answer = value_of(question.answer)) {
      rows.push_back({question.copy, std::move(*answer)});
    }
  }
  return rows;
}

}  // namespace ccr::host
