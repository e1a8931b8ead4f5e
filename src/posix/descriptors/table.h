// The program's descriptors. None of them is one of the process's own.
#pragma once

#include "posix/descriptors/file.h"

namespace ccr::posix {

inline constexpr size_t kMaxDescriptors = 1 << 18;

struct Descriptors {
  struct Entry {
    std::shared_ptr<File> file;
    bool closes_on_exec = false;
  };

  Vector<Entry> table;
  size_t lowest_free = 0;  // or lower
};

Descriptors& descriptors();

File* file_of(int fd);  // or null
template <typename T>
T* as(File* file) {
  return file != nullptr && file->kind == T::kKind ? static_cast<T*>(file) : nullptr;
}
// Why `as` gave null.
inline long wrong_kind(int fd, int error) { return file_of(fd) == nullptr ? -EBADF : -error; }

// Makes a system call of a function that takes one kind of file. Any other kind gives `kError`.
template <auto kFunction, int kError, typename T, typename... Rest>
constexpr auto by_descriptor(long (* /*function*/)(T&, Rest...)) {
  return [](int fd, Rest... rest) {
    T* const file = as<T>(file_of(fd));
    if (file == nullptr) return wrong_kind(fd, kError);
    return (file->flags & O_PATH) != 0 ? -EBADF : kFunction(*file, rest...);
  };
}

// 0, or why `install` would fail.
long check_room_for_descriptor();
// Returns the lowest free descriptor. Of `flags`, it heeds O_NONBLOCK and O_CLOEXEC.
long install(std::shared_ptr<File> file, int flags);
long install_pair(std::shared_ptr<File> first, std::shared_ptr<File> second, int flags, int* fds);

void limit_descriptors(size_t count);
size_t descriptor_count();  // one more than the highest that was ever open

}  // namespace ccr::posix
