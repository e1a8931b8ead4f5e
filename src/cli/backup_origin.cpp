// A backup's file as an Origin.
#include <fcntl.h>
#include <poll.h>

#include "backup/encryption.h"
#include "backup/first_checkpoint.h"
#include "cli/backup_link.h"
#include "cli/origin.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

class BackupOrigin final : public Origin {
 public:
  BackupOrigin(Fd file, std::optional<backup::Key> key, std::stop_token stop)
      : file_(std::move(file)),
        stop_(std::move(stop)),
        plain_(std::move(key), std::bind_front(&BackupOrigin::read, this)) {}

  Result<backup::Head> read_head() override {
    backup::Head head = CCR_TRY(reader_.read_head());
    if (head.description.exact_from != 0)
      return fail("it is a base of an archive, and needs that archive's log");
    description_ = head.description;
    return head;
  }

  std::string describe_moment() const override {
    return fmt::format("epoch {}, on {}", description_.epoch, local_time(description_.unix_ms));
  }

  // They go as the file has them. The host decodes them.
  Result<> put_into(image::StoredSink& sink, const protocol::Spec& /*made*/) override {
    CCR_TRY(sink.begin({backup::first_checkpoint(description_)}));
    while (const std::optional<backup::Block> block = CCR_TRY(reader_.next_block()))
      CCR_TRY(sink.put(block->number, block->encoded));
    return {};
  }

 private:
  Result<size_t> read(std::span<uint8_t> to) {
    const int fd = file_ ? file_.get() : STDIN_FILENO;
    CCR_TRY(await_descriptor(fd, POLLIN, stop_));
    const ssize_t count = ::read(fd, to.data(), to.size());
    if (count < 0) return fail_errno("read");
    return count;
  }

  Fd file_;
  std::stop_token stop_;
  backup::Decryptor plain_;
  backup::FileReader reader_{std::bind_front(&backup::Decryptor::read, &plain_)};
  backup::Description description_;
};

}  // namespace

Result<std::unique_ptr<Origin>> open_backup(const Path& file, const Path& key_file, std::stop_token stop) {
  std::optional<backup::Key> key = CCR_TRY(backup::Key::load(key_file));
  Fd opened;
  if (file != "-") opened = CCR_TRY(open_file(file, O_RDONLY | O_NONBLOCK));
  return std::make_unique<BackupOrigin>(std::move(opened), std::move(key), std::move(stop));
}

}  // namespace ccr::cli
