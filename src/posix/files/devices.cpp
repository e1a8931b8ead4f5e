#include "posix/files/devices.h"

#include <unistd.h>

#include <charconv>

#include "posix/files/open_file.h"
#include "posix/threads/thread.h"

namespace ccr::posix {
namespace {

struct Null : OpenFile {
  using OpenFile::OpenFile;
  long read_at(long& /*offset*/, Buffer /*to*/) const override { return 0; }
  long write_at(long& /*offset*/, ByteView bytes) const override { return std::ssize(bytes); }
};

struct Zeros final : Null {
  using Null::Null;
  long read_at(long& /*offset*/, Buffer to) const override {
    std::memset(to.data(), 0, to.size());
    return std::ssize(to);
  }
};

struct Random final : Null {
  using Null::Null;
  long read_at(long& /*offset*/, Buffer to) const override {
    return guest::system_call(SYS_getrandom, to.data(), to.size());
  }
};

// Its node's number is the thread's id.
struct ThreadsName final : OpenFile {
  using OpenFile::OpenFile;
  long read_at(long& offset, Buffer to) const override {
    const Thread* const thread = find_thread(static_cast<int>(node->number));
    if (thread == nullptr) return -ESRCH;
    const String line = String(thread->name) + '\n';
    const auto count = static_cast<long>(
        line.copy(reinterpret_cast<char*>(to.data()), to.size(), std::min<size_t>(offset, line.size())));
    offset += count;
    return count;
  }
  long write_at(long& /*offset*/, ByteView bytes) const override {
    Thread* const thread = find_thread(static_cast<int>(node->number));
    if (thread == nullptr) return -ESRCH;
    std::ranges::fill(thread->name, 0);
    as_text(bytes).copy(thread->name, sizeof thread->name - 1);
    return std::ssize(bytes);
  }
};

struct Log : File {
  long read(Buffer /*to*/, Peek /*peek*/) override { return 0; }
  long write(ByteView bytes) override {
    // A parked guest's start is thrown away, and so is what the program's malloc says of it.
    if (guest::shared().setup.parked != 0 && runtime::is_starting()) return std::ssize(bytes);
    return guest::system_call(SYS_write, STDERR_FILENO, bytes.data(), bytes.size());
  }
  uint32_t events() const override { return kWritable; }
  void describe(struct stat& status) const override { status.st_mode = S_IFCHR | DEFFILEMODE; }
};

struct Silence final : Log {
  long read(Buffer /*to*/, Peek /*peek*/) override { return -EAGAIN; }
  uint32_t events() const override { return 0; }
};

}  // namespace

std::shared_ptr<File> open_null(const std::shared_ptr<Node>& node) { return make<Null>(node); }
std::shared_ptr<File> open_zeros(const std::shared_ptr<Node>& node) { return make<Zeros>(node); }
std::shared_ptr<File> open_random(const std::shared_ptr<Node>& node) { return make<Random>(node); }
std::shared_ptr<File> open_log(const std::shared_ptr<Node>& /*node*/) { return make<Log>(); }
std::shared_ptr<File> open_silence(const std::shared_ptr<Node>& /*node*/) { return make<Silence>(); }

std::shared_ptr<Node> find_threads_name(std::string_view path) {
  constexpr std::string_view kThreads = "/proc/self/task/";
  if (!path.starts_with(kThreads)) return nullptr;
  int id = 0;
  const char* const rest = std::from_chars(path.begin() + kThreads.size(), path.end(), id).ptr;
  if (std::string_view(rest, path.end()) != "/comm" || id == 0 || find_thread(id) == nullptr) return nullptr;
  auto node = make<Node>(S_IFCHR | S_IRUSR | S_IWUSR);
  node->number = id;
  node->open_device = [](const std::shared_ptr<Node>& own) -> std::shared_ptr<File> {
    return make<ThreadsName>(own);
  };
  return node;
}

}  // namespace ccr::posix
