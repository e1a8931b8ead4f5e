// To the runtime, a program with a `main` is a guest with these callbacks. Each makes some threads ready, and
// runs them.
#include "posix/base/calls.h"
#include "posix/entry/file_requests.h"
#include "posix/entry/queries.h"
#include "posix/entry/start.h"
#include "posix/files/carried_files.h"
#include "posix/files/first_files.h"
#include "posix/fork/child.h"
#include "posix/fork/snapshot.h"
#include "posix/sockets/client_stream.h"
#include "posix/sockets/destinations.h"
#include "posix/sockets/ports.h"
#include "posix/threads/ending.h"
#include "posix/threads/loose_ends.h"
#include "posix/threads/neglect.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/spinning.h"

namespace ccr::posix {
namespace {

void watch_clients() { watch_for_neglect(ClientStream::is_any_unread() || is_any_unaccepted()); }

void finish_turn() {
  finish_requests();
  if (has_ended()) [[unlikely]] {
    ClientStream::close_all();
  } else if (is_asked_to_end() && ClientStream::does_any_await_peer()) [[unlikely]] {
    report(Reason::kAwaitsPeer);
  }
  watch_clients();
}

void run_threads() {
  if (!has_ended()) ring_due_alarms();
  run_ready_threads();
  finish_turn();
}

void handle_input() {
  note_input();
  give_request_to_ready_threads();
  run_threads();
  schedule_next_turn();
}

bool is_inputs_turn() { return runtime::has_input() && now() < scratch().input_until; }

// Input then gets as much time, if it can use it.
void give_busy_thread_a_turn() {
  const Moment began = now();
  run_busy_thread();
  const Duration taken = now() - began;
  finish_turn();
  scratch().input_until = after(taken);
}

}  // namespace
}  // namespace ccr::posix

using namespace ccr::posix;

void ccr_on_start(int /*argc*/, char** /*argv*/) { start_program(Start::kFirst); }

// These two are `ccr upgrade --restart`. No thread runs in the first.
void ccr_on_save() { save_files(); }

void ccr_on_load(int /*argc*/, char** /*argv*/) {
  load_files();
  report_replaced_file();
  start_program(Start::kRestart);
}

void ccr_on_open(ccr_conn connection) {
  if (has_ended()) return ClientStream::turn_away(connection);
  if (ccr::is_outbound(connection)) {
    ClientStream::on_connected(connection);
  } else {
    admit_client(connection, ccr::Arrival::read(runtime::data_of_event(ccr::EventKind::kOpen)));
  }
  handle_input();
}

void ccr_on_data(ccr_conn connection, const void* data, size_t size) {
  ClientStream::receive(connection, {static_cast<const uint8_t*>(data), size}, handle_input);
  if (ClientStream::is_any_unread()) watch_clients();  // only now is this input among that
}

void ccr_on_close(ccr_conn connection) {
  ClientStream::on_closed(connection, ccr::number_in(runtime::data_of_event(ccr::EventKind::kClose)));
  handle_input();
}

void ccr_on_timer() {
  run_threads();
  if (has_busy_threads() && !is_inputs_turn()) give_busy_thread_a_turn();
  end_timer_callback();
  schedule_next_turn();
}

void ccr::guest::layer::on_event(const Event& event) {
  if (event.kind == EventKind::kRoute) return set_destinations(as_text(event.data));
  if (event.kind == EventKind::kReadFile) {
    return channel::is_file_request(event.data) ? answer_file_request(event.data)
                                                : answer_with_file(as_text(event.data));
  }
  if (event.kind == EventKind::kSignal) {
    take_operators_signal(static_cast<int>(number_in(event.data)));
  } else {
    ClientStream::on_flow_control(event);
  }
  handle_input();
}

void ccr::guest::layer::on_abort(ConnectionId connection) { ClientStream::on_aborted(connection); }

bool ccr::guest::layer::has_loose_ends() { return posix::has_loose_ends(); }

ccr::Time ccr::guest::layer::earliest_close() { return end_of_wait_for_a_look(); }

void ccr::guest::layer::tie_loose_ends() {
  posix::tie_loose_ends();
  finish_turn();
  schedule_next_turn();
}

void ccr::guest::layer::before_close() {
  scratch().epoch_has_work = false;
  scratch().replied_to = kNoConnection;
  scratch().replied_to_several = false;
  scratch().unseen_since = {};
  keep_childs_snapshot();
  Contents::show_room();
}

void ccr::guest::layer::on_resume() {
  report_ending();
  Contents::show_room();
  snapshot::resume();
}
