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
  return publisher_->send(primary.term(), primary.datagrams(), node_->record().spec.publications, note);
}

// An heir that shares the publisher may be that primary.
void PrimaryDriver::give_up_datagrams_if_replaced() {
  const protocol::Record& record = node_->record();
  if (record.primary.id != member_.id && publisher_.use_count() == 1)
    publisher_->on_term_elsewhere(record.term, note);
}

}  // namespace ccr::copy
