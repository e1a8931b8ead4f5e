// The fields that the notary's file and its link share. Pure functions; bad input rejects the Reader.
#pragma once

#include "base/wire.h"
#include "protocol/record/notary.h"

namespace ccr::notary {

inline constexpr size_t kMaxRecordBytes = 2 * kMiB;  // etcd takes no larger one

void write_mark(Writer& writer, const protocol::Mark& mark);
protocol::Mark read_mark(Reader& reader);
void write_rank(Writer& writer, const protocol::Rank& rank);
protocol::Rank read_rank(Reader& reader);
void write_record(Writer& writer, const protocol::Record& record);
void write_record(Writer& writer, const std::optional<protocol::Record>& record);
std::optional<protocol::Record> read_record(Reader& reader);
void write_entry(Writer& writer, const protocol::NotaryEntry& entry);
protocol::NotaryEntry read_entry(Reader& reader);
bool read_flag(Reader& reader);

}  // namespace ccr::notary
