#include "protocol/streams/queries.h"

#include <utility>

#include "base/units.h"

namespace ccr::protocol {
namespace {

constexpr size_t kMaxWaiting = 16;

}  // namespace

void Queries::add(EventKind kind, Bytes data, OnAnswer on_answer, Id id) {
  if (data.size() > kMaxEventData) return on_answer(fail("the request is too long"));
  if (waiting_.size() >= kMaxWaiting)
    return on_answer(fail("its program has yet to answer earlier requests"));
  waiting_.push_back({kind, std::move(data), std::move(on_answer), id});
}

bool Queries::withdraw(Id id) {
  if (fed_as_ && waiting_.front().id == id) return false;
  std::erase_if(waiting_, [&](const Query& query) { return query.id == id; });
  return true;
}

std::optional<Event> Queries::next() const {
  if (waiting_.empty() || fed_as_) return std::nullopt;
  return Event{waiting_.front().kind, kNoConnection, waiting_.front().data};
}

// Data is the answer, and a close says why there is none.
void Queries::on_output(const Event& event) {
  if (!fed_as_ || !answer_) return;
  if (event.kind != EventKind::kData) {
    answer_ = fail("{}", as_text(event.data));
  } else if (answer_->size() + event.data.size() > kMaxAnswerSize) {
    answer_ = fail("it is larger than {}", format_size(kMaxAnswerSize));
  } else {
    append(*answer_, event.data);
  }
}

void Queries::on_released(uint64_t events) {
  if (!fed_as_ || events < *fed_as_) return;
  waiting_.front().on_answer(std::exchange(answer_, Bytes()));
  waiting_.pop_front();
  fed_as_.reset();
}

}  // namespace ccr::protocol
