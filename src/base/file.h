// Whole-file and positioned I/O that finishes or says why not.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fd.h"

namespace ccr {

using Path = std::filesystem::path;

Result<Fd> open_file(const Path& path, int flags, mode_t mode = 0600);  // adds O_CLOEXEC
Result<> read_at(int fd, std::span<uint8_t> to, uint64_t offset);
Result<> write_at(int fd, ByteView bytes, uint64_t offset);
Result<Bytes> read_file(const Path& path, size_t max_size);

// After a crash the file is either as it was or whole. Durable on return.
Result<> replace_file(const Path& path, ByteView bytes, mode_t mode = 0600);
std::optional<Path> draft_of(const Path& path);  // the file that replace_file wrote it for, if it did
Result<std::vector<Path>> list_directory(const Path& path);
Result<> sync_directory(const Path& path);
// With its parents, durably. A new one is its owner's alone.
Result<> make_private_directory(const Path& path);
Result<Fd> keep_program_in_memory(ByteView program);  // executable, unless the system forbids that

// The bytes that are free for new files on that disk, which are none unless it has so many inodes left.
Result<uint64_t> room_for_files(const Path& path, uint64_t files);

// Raises the process's limit on open files as far as it may, and returns it. Call it before any event loop
// runs.
Result<int> prepare_descriptors();

}  // namespace ccr
