// What the drivers of a copy's roles have in common. A driver carries out a protocol::Node's turns in one
// role. Its Copy owns it and all that it refers to, and calls it on the copy's thread.
#pragma once

#include "copy/services.h"
#include "protocol/node.h"

namespace ccr::copy {

class Driver {
 public:
  using Tell = std::function<void(const std::string&)>;
  struct Parts {
    Services& services;
    const protocol::Spec& spec;
    const protocol::Member& member;
    net::Loop& loop;
    const std::unique_ptr<protocol::Node>& node;  // null while a new guest starts
    Tell note;                                    // for `ccr events`
    Tell discard;                                 // the copy, for that reason
  };

 protected:
  explicit Driver(const Parts& parts)
      : services_(parts.services),
        spec_(parts.spec),
        member_(parts.member),
        loop_(parts.loop),
        node_(parts.node),
        note(parts.note),
        discard(parts.discard) {}
  ~Driver() = default;

  template <typename Work, typename Then>
  void in_background(Work work, Then then) {
    services_.workers.start_for(loop_.mailbox(), std::move(work), std::move(then));
  }

  Services& services_;
  const protocol::Spec& spec_;
  const protocol::Member& member_;
  net::Loop& loop_;
  const std::unique_ptr<protocol::Node>& node_;
  const Tell note;
  const Tell discard;
};

}  // namespace ccr::copy
