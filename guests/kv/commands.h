// What each command does to the database.
#pragma once

#include "guests/kv/database.h"
#include "guests/kv/resp.h"

namespace ccr::kv {

// Adds exactly one reply. False if the client asked to be disconnected.
bool execute(Database& database, const Command& command, Replies& replies);

}  // namespace ccr::kv
