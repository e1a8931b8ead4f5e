// ccr-kv: a key-value store on the Redis protocol. It is ordinary C++, and ccr replicates all of it.
#include <ccr/guest.h>

#include <cstdio>
#include <new>

#include "guests/kv/commands.h"
#include "guests/kv/saved_state.h"

namespace {

using namespace ccr::kv;

Database database;
Readers readers;

void send(ccr_conn conn, std::string_view bytes) { ccr_send(conn, bytes.data(), bytes.size()); }

// False if the connection must close.
bool serve(ccr_conn conn, CommandReader& reader, std::string_view input) try {
  bool stays = true;
  while (const std::optional<Command> command = stays ? reader.read(input) : std::nullopt) {
    Replies replies;
    stays = execute(database, *command, replies);
    send(conn, replies.bytes);
  }
  return stays;
} catch (const ProtocolError& error) {
  send(conn, "-ERR Protocol error: ");
  send(conn, error.what());
  send(conn, "\r\n");
  return false;
} catch (const std::bad_alloc&) {
  send(conn, "-OOM out of memory\r\n");  // the command may be half read, so the stream is lost
  return false;
}

}  // namespace

void ccr_on_open(ccr_conn conn) try { readers.try_emplace(conn); } catch (const std::bad_alloc&) {
  ccr_close(conn);
}

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  const auto found = readers.find(conn);
  if (found == readers.end() || serve(conn, found->second, {static_cast<const char*>(data), size})) return;
  readers.erase(found);
  ccr_close(conn);
}

void ccr_on_close(ccr_conn conn) { readers.erase(conn); }

void ccr_on_save() { save_state(database, readers); }

void ccr_on_load(int /*argc*/, char** /*argv*/) try {
  load_state(database, readers);
} catch (const std::bad_alloc&) {
  std::fputs("ccr-kv: out of memory: raise --memory\n", stderr);
  std::exit(1);
} catch (const std::runtime_error& error) {
  std::fprintf(stderr, "ccr-kv: %s\n", error.what());
  std::exit(1);
}
