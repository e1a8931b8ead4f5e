// To the runtime, a program with a `main` is a guest with these callbacks. Each makes some threads ready, and
// runs them.
#include "posix/entry/queries.h"
#include "posix/files/carried_files.h"
#include "posix/files/first_files.h"
#include "posix/fork/snapshot.h"
#include "posix/sockets/client_stream.h"
#include "posix/sockets/destinations.h"
#include "posix/sockets/ports.h"
#include "posix/threads/ending.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

void close_connections_if_ended() {
  if (has_ended()) [[unlikely]]
    ClientStream::close_all();
}

void run_threads() {
  if (!has_ended()) ring_due_alarms();
  run_ready_threads();
  close_connections_if_ended();
}

bool is_inputs_turn() { return runtime::has_input() && now() < scratch().input_until; }

// Input then gets as much time, if it can use it.
void give_busy_thread_a_turn() {
  const Moment began = now();
  run_busy_thread();
  close_connections_if_ended();
  scratch().input_until = after(now() - began);
}

// It has started once it waits for something, or listens.
void start_program() {
  import_lent_files();
  do {
    run_threads();
    run_busy_thread();
  } while (!is_idle() && !has_listener());
  note_started();
}

}  // namespace
}  // namespace ccr::posix

using namespace ccr::posix;

void ccr_on_start(int /*argc*/, char** /*argv*/) { start_program(); }

// These two are `ccr upgrade --restart`. No thread runs in the first.
void ccr_on_save() { save_files(); }

void ccr_on_load(int /*argc*/, char** /*argv*/) {
  load_files();
  start_program();
}

void ccr_on_open(ccr_conn connection) {
  if (has_ended()) return ccr_close(connection);
  if (ccr::is_outbound(connection)) {
    ClientStream::on_connected(connection);
  } else {
    admit_client(connection, ccr::Arrival::read(runtime::data_of_event(ccr::EventKind::kOpen)));
  }
  run_threads();
}

void ccr_on_data(ccr_conn connection, const void* data, size_t size) {
  ClientStream::receive(connection, {static_cast<const uint8_t*>(data), size}, run_threads);
}

void ccr_on_close(ccr_conn connection) {
  ClientStream::on_closed(connection, ccr::number_in(runtime::data_of_event(ccr::EventKind::kClose)));
  run_threads();
}

void ccr_on_timer() {
  run_threads();
  if (has_busy_threads() && !is_inputs_turn()) give_busy_thread_a_turn();
}

void ccr::guest::layer::on_event(const Event& event) {
  if (event.kind == EventKind::kRoute) return set_destinations(as_text(event.data));
  if (event.kind == EventKind::kReadFile) return answer_with_file(as_text(event.data));
  if (event.kind == EventKind::kSignal) {
    take_operators_signal(static_cast<int>(number_in(event.data)));
  } else {
    ClientStream::on_flow_control(event);
  }
  run_threads();
}

void ccr::guest::layer::on_resume() {
  report_ending();
  snapshot::resume();
}
