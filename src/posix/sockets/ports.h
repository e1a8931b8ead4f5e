// Which socket has which address, and so which listener a new connection reaches.
#pragma once

#include "base/event_data.h"
#include "posix/sockets/socket.h"

namespace ccr::posix {

long bind_socket(Socket& socket, Address address);
void give_port(Socket& socket);  // unless it has one
long start_listening(Socket& socket);
void stop_listening(Socket& socket);
long connect_socket(Socket& socket, const Address& address);

bool has_listener();  // for TCP
bool has_had_listener();
bool is_any_unaccepted();
uint16_t& served_port();  // the program's, where clients of a lone --port went last, or 0
void admit_client(ccr_conn connection, const Arrival& arrival);

}  // namespace ccr::posix
