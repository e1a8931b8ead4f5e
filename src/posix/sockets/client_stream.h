// A connection through a gateway: a client's, or one that the program has dialled. Each direction has a
// window, and ends by itself.
#pragma once

#include "posix/sockets/input_window.h"
#include "posix/sockets/socket.h"

namespace ccr::posix {

class ClientStream final : public Stream {
 public:
  ClientStream(const Socket& socket, ccr_conn connection);
  ~ClientStream() override;

  // These ignore a connection that the program has closed. The first keeps what `run_threads` leaves unread.
  static void receive(ccr_conn connection, ByteView bytes, void (*run_threads)());
  static void on_connected(ccr_conn connection);
  static void on_flow_control(const Event& event);
  static void on_closed(ccr_conn connection, uint32_t dial_error);
  static void on_aborted(ccr_conn connection);
  static bool is_any_unread() { return !with_input_.empty(); }
  static bool does_any_await_peer();     // that it has dialled
  static size_t count_blocking_dials();  // those of them on which a call would wait
  static void close_all();
  static void turn_away(ccr_conn connection);  // by a reset

  long read(Buffer to, Peek peek) override;
  long write(ByteView bytes) override;
  // A gateway's death would otherwise end a program that its own clients never do.
  bool raises_sigpipe() const override { return false; }
  uint32_t events() const override;
  size_t unread() const override;
  void shut_input() override { is_input_shut_ = true; }
  void shut_output() override;
  void reset() override;
  int take_error() override { return error() == 0 || std::exchange(was_error_taken_, true) ? 0 : error(); }
  int dial_status() const override { return is_connected_ ? 0 : error_ != 0 ? error_ : EINPROGRESS; }

 private:
  static ClientStream& furthest_ahead();
  int error() const { return is_input_shut_ ? 0 : error_; }
  ByteView arrived() const { return scratch().receiver == this ? scratch().arrived : ByteView(); }
  bool is_writable() const { return has_output_ended_ || (is_connected_ && room_ >= kLeastOutputCredit); }
  void keep(ByteView bytes);
  void discard(size_t count);
  void give_credit();
  void drop();
  void end(int error);

  const Socket& socket_;
  ccr_conn connection_;
  InputWindow window_;
  uint32_t room_ = kOutputWindowOfClient;
  int error_ = 0;  // with which the input ends, since the peer may have sent more
  bool is_connected_ = !is_outbound(connection_);
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  bool is_peer_gone_ = false;   // though input may still be on its way
  bool is_input_shut_ = false;  // by the program
  bool spoke_last_ = false;
  bool was_error_taken_ = false;
  ByteQueue kept_;
  Link<ClientStream> link_;

  static List<ClientStream, &ClientStream::link_> with_input_;
};

}  // namespace ccr::posix
