// How a primary's datagrams reach its Publisher, and pass from one term to the next.
#include "copy/primary_driver.h"

namespace ccr::copy {

PrimaryDriver::~PrimaryDriver() {
  if (publisher_.use_count() == 1) publisher_->give_up(note);
}

void PrimaryDriver::inherit_datagrams(std::shared_ptr<Publisher> publisher, protocol::Datagrams opening) {
  if (publisher) publisher_ = std::move(publisher);
  opening_ = std::move(opening);
}

Time PrimaryDriver::publish(protocol::Primary& primary) {
  if (std::exchange(published_in_, primary.term()) != primary.term()) {
    protocol::Datagrams opening = std::exchange(opening_, {});
    if (publisher_->begin_term(primary.term())) primary.datagrams().inherit(std::move(opening));
  }
  const protocol::Record& record = node_->record();
  const bool is_claimed = !record.spec.publications.empty() && services_.keeper.is_claimed(record);
  if (is_claimed) primary.datagrams().set_licence({.released = primary.released()});
  const Time began = record.handed_over.empty() ? Time() : Clock::now();
  const Time due = publisher_->send(primary.term(), primary.datagrams(), record.spec.publications, note);
  // A hand-over waits for the backlog, but not for a destination that has just refused again. Without a lease
  // none was tried.
  const bool is_over = !record.handed_over.empty() && Clock::now() < primary.datagrams().licence().until &&
                       !publisher_->backlog(began);
  if (is_claimed || is_over) publisher_->give_up(note);
  return due;
}

// An heir that shares the publisher may be that primary. A halt ends the lease, for who knows how long.
void PrimaryDriver::give_up_datagrams_if_replaced() {
  const protocol::Record& record = node_->record();
  if (publisher_.use_count() > 1) return;
  if (!record.halted.empty()) return publisher_->give_up(note);
  if (record.primary.id != member_.id) publisher_->on_term_elsewhere(record.term, note);
}

}  // namespace ccr::copy
