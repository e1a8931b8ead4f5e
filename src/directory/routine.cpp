#include "directory/routine.h"

#include "directory/etcd.h"

namespace ccr::directory {

bool Routine::is_put_off(Time now) const {
  return now < stretched_due_ && connections_ == etcd_.connections_opened();
}

// With some chance, or those that one fault has brought together would stay so.
void Routine::begin(Time now) {
  connections_ = etcd_.connections_opened();
  usual_due_ = now + usual_;
  const Duration delay = etcd_.stretch(usual_) - usual_;
  stretched_due_ = usual_due_ + delay - Duration(random_id() % (delay.count() / 4 + 1));
}

}  // namespace ccr::directory
