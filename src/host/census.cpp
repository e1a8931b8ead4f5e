#include "host/census.h"

namespace ccr::host {
namespace {

constexpr Duration kAnswerLimit = 500ms;  // `ccr status` waits 750 ms for the whole host
constexpr Duration kRecent = 500ms;
constexpr Duration kRecentAtRest = 10s;

using SharedAnswer = std::shared_ptr<const Census::Answer>;

Census::Answer describe(Copy& copy) {
  Census::Answer answer{.disk_bytes = copy.disk_bytes(), .given = Clock::now(), .rest = copy.rest()};
  if (copy.node() != nullptr) answer.role = copy.node()->self().role;
  if (copy.node() != nullptr && copy.store() && copy.node()->record().names(copy.node()->self().id))
    answer.full_load_bytes = copy.store()->full_load_bytes(!copy.node()->record().archives.empty());
  if (copy.primary() != nullptr) answer.resident_bytes = copy.image()->resident_bytes();
  const protocol::Replica* replica = copy.node() != nullptr ? copy.node()->replica() : nullptr;
  answer.filling = replica != nullptr && !replica->is_filled() && !replica->is_broken();
  if (Result<control::CopyReport> report = copy.report()) answer.report = std::move(*report);
  return answer;
}

bool is_recent(const Census::Answer& answer) {
  const bool is_changing = answer.filling || !answer.report || !answer.report->complete;
  return !is_changing && Clock::now() - answer.given < (answer.rest.expired() ? kRecent : kRecentAtRest);
}

// Null if the copy stopped before it could answer.
SharedAnswer value_of(const std::shared_future<SharedAnswer>& answer) {
  try {
    return answer.get();
  } catch (const std::future_error&) {
    return nullptr;
  }
}

}  // namespace

Census::Question Census::ask(const CopyRef& copy, SharedAnswer previous) {
  std::promise<SharedAnswer> promise;
  Question question{copy, promise.get_future(), Clock::now() + kAnswerLimit, std::move(previous)};
  copy.post([promise = std::move(promise)](Copy& asked) mutable {
    asked.when_current([&asked, promise = std::move(promise)]() mutable {
      promise.set_value(std::make_shared<Answer>(describe(asked)));
    });
  });
  return question;
}

std::map<protocol::CopyId, Census::Question> Census::ask_all(const Filter& needs_news) {
  const std::lock_guard lock(mutex_);
  std::map<protocol::CopyId, Question> current;
  for (const CopyRef& copy : copies_.list()) {
    const protocol::CopyId id = copy.member().id;
    const auto earlier = questions_.find(id);
    if (earlier == questions_.end()) {
      current.emplace(id, ask(copy, std::make_shared<Answer>(copy.member().role)));
      continue;
    }
    Question& question = current.insert(questions_.extract(earlier)).position->second;
    if (question.answer.wait_for(0s) != std::future_status::ready) continue;
    const SharedAnswer last = value_of(question.answer);
    // A witness that has stopped may open again under the same id.
    if (!last || needs_news(copy) || !is_recent(*last)) question = ask(copy, last ? last : question.previous);
  }
  return questions_ = std::move(current);
}

std::vector<Census::Row> Census::take(const Filter& needs_news) {
  std::vector<Row> rows;
  for (const auto& [id, question] : ask_all(needs_news)) {
    if (question.answer.wait_until(question.deadline) != std::future_status::ready) {
      rows.push_back({question.copy, question.previous, true});
    } else if (SharedAnswer answer = value_of(question.answer)) {
      rows.push_back({question.copy, std::move(answer)});
    }
  }
  return rows;
}

uint64_t Census::resident_bytes(protocol::CopyId primary) {
  const std::lock_guard lock(mutex_);
  const auto found = questions_.find(primary);
  if (found == questions_.end()) return 0;
  const Question& question = found->second;
  const bool has_answered = question.answer.wait_for(0s) == std::future_status::ready;
  const SharedAnswer last = has_answered ? value_of(question.answer) : nullptr;
  return (last ? last : question.previous)->resident_bytes;
}

uint64_t Census::disk_shortfall(const std::vector<Row>& rows, uint64_t free_bytes) {
  uint64_t wanted = 0;
  uint64_t reachable = free_bytes;
  for (const Row& row : rows) {
    wanted += row.answer->full_load_bytes;
    reachable += row.answer->disk_bytes;
  }
  return wanted - std::min(wanted, reachable);
}

}  // namespace ccr::host
