// The layer's own memory, from the guest's heap. Small needs cannot fail, since they fall back on a reserve
// that the program cannot take. So a call that makes something lasting asks has_room() first, and fails as
// Linux would.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "posix/base/runtime.h"

namespace ccr::posix {

bool has_room();
void* allocate(size_t size);
void* try_to_allocate(size_t size);  // leaves most of the reserve alone
void release(void* memory);

template <typename T>
struct Allocator {
  using value_type = T;

  Allocator() = default;
  template <typename Other>
  constexpr Allocator(const Allocator<Other>& /*other*/) {}

  // NOLINTNEXTLINE(bugprone-sizeof-expression): T may well be a pointer
  T* allocate(size_t count) { return static_cast<T*>(posix::allocate(count * sizeof(T))); }
  void deallocate(T* memory, size_t /*count*/) { release(static_cast<void*>(memory)); }
  bool operator==(const Allocator&) const = default;
};

template <typename T>
using Vector = std::vector<T, Allocator<T>>;
template <typename Key, typename T>
using Map = std::map<Key, T, std::less<>, Allocator<std::pair<const Key, T>>>;
using String = std::basic_string<char, std::char_traits<char>, Allocator<char>>;

template <typename T, typename... Arguments>
std::shared_ptr<T> make(Arguments&&... arguments) {
  return std::allocate_shared<T>(Allocator<T>(), std::forward<Arguments>(arguments)...);
}

// A base for what is made by `new`.
struct Allocated {
  static void* operator new(size_t size) { return allocate(size); }
  static void operator delete(void* memory) { release(memory); }
};

// A global that `exit` does not destroy, since the layer outlasts the program. Every other must be a Lazy, or
// have no destructor.
template <typename T>
union Lasting {
  constexpr Lasting() : value() {}
  ~Lasting() {}  // NOLINT(modernize-use-equals-default): that would delete it

  T value;
};

// A global that is made at its first use. System calls come before any constructor has run.
template <typename T>
class Lazy {
 public:
  T& operator*() { return *operator->(); }
  T* operator->() {
    if (value_ == nullptr) value_ = ::new (allocate(sizeof(T))) T();
    return value_;
  }

 private:
  T* value_ = nullptr;
};

}  // namespace ccr::posix
