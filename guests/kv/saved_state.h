// What an upgrade carries over: every key, and each connection's half-read command.
#pragma once

#include <ccr/guest.h>

#include "guests/kv/database.h"
#include "guests/kv/resp.h"

namespace ccr::kv {

using Readers =
    std::map<ccr_conn, CommandReader, std::less<>, ClientAllocator<std::pair<const ccr_conn, CommandReader>>>;

void save_state(const Database& database, const Readers& readers);
void load_state(Database& database, Readers& readers);  // throws

}  // namespace ccr::kv
