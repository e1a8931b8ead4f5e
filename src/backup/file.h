// A backup's bytes, written and read in one pass, so that they can go through a pipe. See
// docs/formats/backup.md. The calls block as long as their Sink or Source does.
#pragma once

#include <functional>
#include <optional>

#include "image/blocks.h"
#include "image/stored_copy.h"

namespace ccr::protocol {
void to_json(nlohmann::json& json, const Position& position);
void from_json(const nlohmann::json& json, Position& position);
}  // namespace ccr::protocol

namespace ccr::backup {

inline constexpr std::string_view kPlainMagic = "ccrbckup";

struct Description {
  protocol::Spec spec;
  uint64_t epoch = 0;
  int64_t unix_ms = 0;
  std::vector<uint64_t> slots;  // of the gateways through which the guest may have connections open
  uint64_t next_slot = 1;
  // For an archive, as in image::StoredHead. A backup of its own is exact at its position.
  protocol::Position position{};
  protocol::Index exact_from = 0;
  image::BlocksAsOf blocks_as_of{};

  void stand_at(const protocol::Checkpoint& checkpoint);
};

struct Head {
  Description description;
  Bytes program;
};

struct Block {
  BlockNumber number = 0;
  Bytes encoded;  // by codec::encode_block
};

using Sink = std::function<Result<>(ByteView)>;
using Source = std::function<Result<size_t>(std::span<uint8_t>)>;  // reads some bytes; none only at the end
Result<size_t> read_fully(const Source& source, std::span<uint8_t> to);  // fewer only at the end

enum class Part : uint32_t { kDescription = 1, kProgram, kBlock, kEnd };

// Call the three in this order.
class FileWriter {
 public:
  explicit FileWriter(Sink sink) : sink_(std::move(sink)) {}

  Result<> write_head(const Head& head);
  Result<> write_block(BlockNumber number, ByteView encoded) { return write(Part::kBlock, number, encoded); }
  Result<> finish() { return write(Part::kEnd, 0, {}); }

 private:
  Result<> write(Part part, uint64_t number, ByteView body);

  Sink sink_;
  uint64_t chain_ = 0;
};

// Takes any bytes. Only the last call to next_block shows that the file was whole.
class FileReader {
 public:
  explicit FileReader(Source source) : source_(std::move(source)) {}

  Result<Head> read_head();
  Result<std::optional<Block>> next_block();  // nothing after the last
  uint64_t offset() const { return offset_; }

 private:
  struct Record {
    Part part;
    uint64_t number;
    Bytes body;
  };
  Result<size_t> fill(std::span<uint8_t> to);
  Result<> read_exactly(std::span<uint8_t> to);
  Result<Record> read_record();

  Source source_;
  uint64_t chain_ = 0;
  uint64_t offset_ = 0;
  uint64_t block_count_ = 0;
  bool ended_ = false;
};

}  // namespace ccr::backup
