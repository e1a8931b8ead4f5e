// A kernel socket that is made from committed numbers with TCP_REPAIR, and its gate in the filter. It belongs
// to an Edge's thread, and goes before the filter.
#pragma once

#include "edge/filter.h"
#include "net/loop.h"

namespace ccr::edge {

class RepairedSocket final : public tcp::Socket {
 public:
  // As tcp::Kernel::open_socket says.
  static Result<std::unique_ptr<RepairedSocket>> open(const Device& device, const tcp::Ip& own,
                                                      Filter& filter, const tcp::Handshake& handshake,
                                                      const tcp::Gate& gate);
  ~RepairedSocket() override;
  void keep(net::Watch watch) { watch_ = std::move(watch); }

  tcp::Gate& gate() override { return *gate_; }
  int begin() override;
  Transfer read(std::span<uint8_t> into) override;
  Transfer write(ByteView bytes) override;
  uint64_t count_unacknowledged() override;
  int descriptor() const override { return socket_.get(); }

 private:
  RepairedSocket(Filter& filter, const tcp::Tuple& tuple, bool is_local, tcp::Gate* gate, Fd socket)
      : filter_(filter), tuple_(tuple), is_local_(is_local), gate_(gate), socket_(std::move(socket)) {}

  Filter& filter_;
  const tcp::Tuple tuple_;
  const bool is_local_;
  tcp::Gate* const gate_;
  Fd socket_;
  net::Watch watch_;
};

}  // namespace ccr::edge
