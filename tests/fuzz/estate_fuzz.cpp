// Gives the same bytes to the reader of a gateway's handover state: as a whole file, and in each version as
// what follows the record in an index with a good checksum.
#include <sys/mman.h>

#include "base/file.h"
#include "base/hash.h"
#include "gateway/estate.h"

namespace ccr::gateway {
namespace {

void read(ByteView bytes) {
  const Fd file(::memfd_create("estate", MFD_CLOEXEC));
  CCR_CHECK(write_at(file.get(), bytes, 0));
  const Result<Estate> estate = read_estate(file.get());
  if (!estate) return;
  const Result<Fd> written =
      EstateFile::create().and_then([&](const auto& next) { return next->finish(*estate); });
  const Result<Estate> again = written.and_then([](const Fd& next) { return read_estate(next.get()); });
  CCR_CHECK(again && again->client_sockets() <= estate->clients.size());
}

void fuzz(ByteView input) {
  read(input);
  Reader reader(input);
  Bytes index;
  Writer(index).sized(as_bytes("{}"));
  append(index, reader.sized());
  const ByteView bulk = reader.rest();
  for (const uint64_t version : {1, 2, 3}) {
    Bytes file;
    Writer writer(file);
    writer.raw(as_bytes("ccrestat"));
    for (const uint64_t field : {version, index.size(), checksum(index)}) writer.fixed(field);
    writer.raw(version == 1 ? index : bulk);
    writer.raw(version == 1 ? bulk : index);
    read(file);
  }
}

}  // namespace
}  // namespace ccr::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::gateway::fuzz({data, size});
  return 0;
}
