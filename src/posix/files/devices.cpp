#include "posix/files/devices.h"

#include <unistd.h>

#include "posix/files/open_file.h"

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

}  // namespace ccr::posix
