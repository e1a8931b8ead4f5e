#include "witness/manifest.h"

#include "base/heap.h"
#include "base/json.h"

#include "witness/frame.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kManifestPlace = 0;  // it is what names the copy

Result<> decode_identity(ByteView text, Manifest& manifest) {
  try {
    const auto json = nlohmann::json::parse(text);
    json.at("member").get_to(manifest.member);
    json.at("spec").get_to(manifest.spec);
  } catch (const nlohmann::json::exception& error) {
    return fail("the manifest is malformed: {}", error.what());
  }
  return {};
}

bool is_possible(const Extent& extent) {
  return extent.offset % kSectorSize == 0 && extent.offset < INT64_MAX && extent.size % kSectorSize == 0 &&
         extent.size <= kBlockFrame.max_size;
}

}  // namespace

uint64_t Manifest::stored_bytes() const {
  uint64_t total = 0;
  for (const auto& [block, extent] : blocks) total += extent.size;
  return total;
}

Rope Manifest::encode() const {
  Rope encoded;
  Writer writer(encoded.tail());
  writer.sized(as_bytes(nlohmann::json{{"member", member}, {"spec", spec}}.dump()));
  writer.varint(log_start.segment);
  writer.varint(log_start.serial);
  writer.varint(exact_from);
  writer.varint(blocks.size());
  for (const auto& [block, extent] : blocks) {
    for (const uint64_t field : {uint64_t{block}, extent.offset, extent.size, extent.version})
      writer.varint(field);
  }
  writer.varint(filled_as_of.size());
  for (const auto& [first, index] : filled_as_of) {
    writer.varint(first);
    writer.varint(index);
  }
  CCR_CHECK(checkpoint.save(encoded));
  return encoded;
}

Result<Manifest> Manifest::decode(ByteView encoded, const protocol::tcp::OnCopied& on_copied) {
  Reader reader(encoded);
  Manifest manifest;
  CCR_TRY(decode_identity(reader.sized(), manifest));
  if (manifest.spec.image_bytes > kMaxImageBytes) reader.reject();
  manifest.log_start = {reader.varint(), reader.varint()};
  manifest.exact_from = reader.varint();
  for (uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    const uint64_t block = reader.varint();
    const Extent extent{reader.varint(), reader.varint(), reader.varint()};
    if (block >= manifest.block_count() || !is_possible(extent)) reader.reject();
    manifest.blocks[block] = extent;
  }
  for (uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    const uint64_t first = reader.varint();
    manifest.filled_as_of[first] = reader.varint();
  }
  if (!reader.ok()) return fail("the manifest is malformed");
  manifest.checkpoint = CCR_TRY(protocol::Checkpoint::load(reader.rest(), on_copied));
  return manifest;
}

Result<Manifest> Manifest::load(const Folder& folder) {
  const Result<Bytes> encoded = read_frame_file(folder.manifest(), kManifestFrame2, kManifestPlace);
  if (!encoded && encoded.error().code == ENOENT) {
    return fail("{} has no manifest: its fill did not finish", folder.path.string());
  }
  return encoded.and_then([](const Bytes& own) { return decode(own, forget_pages); });
}

Result<> ManifestFile::save(const Manifest& manifest) {
  const std::scoped_lock lock(mutex_);
  return write_frame_file(path_, has_notaries_ ? kManifestFrame2 : kManifestFrame, kManifestPlace,
                          manifest.encode());
}

Result<> ManifestFile::raise_version() {
  if (has_notaries_) return {};
  const std::scoped_lock lock(mutex_);
  const Result<Bytes> encoded = read_frame_file(path_, kManifestFrame2, kManifestPlace);
  if (!encoded && encoded.error().code != ENOENT) return tl::unexpected(encoded.error());
  if (encoded) CCR_TRY(write_frame_file(path_, kManifestFrame2, kManifestPlace, *encoded));
  has_notaries_ = true;
  return {};
}

}  // namespace ccr::witness
