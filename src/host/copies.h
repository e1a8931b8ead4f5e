// The copies that a host keeps, each on its thread. Any thread may call.
#pragma once

#include "copy/copy.h"
#include "host/services.h"

namespace ccr::host {

using copy::Copy;
using copy::Promise;

inline constexpr Duration kCallLimit = 5s;  // for a call that does not block on the copy's thread

// A way to a Copy that stays safe after the copy has gone.
class CopyRef {
 public:
  CopyRef(protocol::Spec spec, protocol::Member member, Copy& copy)
      : spec_(std::make_shared<protocol::Spec>(std::move(spec))),
        member_(std::make_shared<protocol::Member>(std::move(member))),
        mailbox_(copy.mailbox()),
        copy_(&copy) {}

  const protocol::Spec& spec() const { return *spec_; }
  Result<protocol::Spec> current_spec() const;  // with what `ccr set` has changed since; asks the copy
  const protocol::Member& member() const { return *member_; }  // with the role in which it began

  // Each runs `function` with the Copy on that thread. The last two are call_on and wait_on.
  template <typename Function>
  void post(Function function) const {
    mailbox_.post([copy = copy_, function = std::move(function)]() mutable { function(*copy); });
  }
  template <typename Function>
  auto call(Function function) const {
    return copy::call_on(mailbox_, [&] { return std::invoke(function, *copy_); }, kCallLimit);
  }
  template <typename T, typename Function>
  Result<T> wait(Duration limit, Function function) const {
    return copy::wait_on<T>(mailbox_, [&](const Promise<T>& promise) { function(*copy_, promise); }, limit);
  }

 private:
  std::shared_ptr<const protocol::Spec> spec_;  // lists of hundreds are copied often
  std::shared_ptr<const protocol::Member> member_;
  net::Mailbox mailbox_;
  Copy* copy_;
};

class Copies {
 public:
  explicit Copies(Services& services) : services_(services) {}

  // Makes a copy, and returns once `start` has run on its thread.
  Result<CopyRef> add(const protocol::Spec& spec, const protocol::Member& member,
                      const std::function<Result<>(Copy&)>& start);
  std::optional<CopyRef> find(protocol::CopyId id);
  std::vector<CopyRef> list(std::optional<protocol::WorkloadId> only = {});

 private:
  void live(const protocol::Spec& spec, const protocol::Member& member,
            const std::function<Result<>(Copy&)>& start, std::promise<Result<CopyRef>> started);

  Services& services_;
  std::mutex mutex_;
  std::map<protocol::CopyId, CopyRef> copies_;
};

}  // namespace ccr::host
