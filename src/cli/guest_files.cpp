#include "cli/guest_files.h"

#include <climits>

#include "base/hash.h"
#include "channel/file_request.h"
#include "cli/followed_copy.h"
#include "cli/terminal.h"
#include "directory/files_notes.h"

namespace ccr::cli {
namespace {

using channel::FileAnswer;
using channel::FileRequest;

constexpr Duration kRetryInterval = 100ms, kLookupInterval = 1s;
constexpr Duration kFirstAnswerLimit = 10s, kUploadLimit = 1min;
constexpr Duration kFollowInterval = 100ms;  // each request costs an epoch, and the copy a sync
constexpr size_t kBacklog = 512 * kKiB;      // after so much, more is likely to wait

struct Answer {
  uint64_t trimmed = 0;
  Bytes bytes;
};

// Asks whichever host is the primary by now. The guest's refusal is final, and so is a change of its history.
class FileLink {
 public:
  // `check` comes before each try, since the last may be hours after the first.
  FileLink(
      const Cluster& cluster, const protocol::Record& record, std::string path,
      std::function<Result<>()> check = [] { return Result<>(); })
      : cluster_(cluster), record_(record), path_(std::move(path)), check_(std::move(check)) {}

  Result<Answer> ask(FileRequest request, ByteView piece, std::optional<Duration> patience) {
    if (path_.size() >= PATH_MAX) return fail("the path is too long");
    request.path_size = path_.size();
    Bytes data;
    Writer(data).fixed(request);
    append(data, as_bytes(path_));
    append(data, piece);
    std::string last_problem;
    for (const Time began = Clock::now();; next_lookup_ = {}) {
      CCR_TRY(look_up());
      CCR_TRY(check_());
      const Result<Bytes> answer =
          record_.primary.id == 0
              ? fail("it is down")
              : cluster_.host(record_.primary.address).file_request(record_.spec.id, data);
      is_unanswered_ = !answer;
      if (answer) return read(*answer);
      if (patience && Clock::now() - began > *patience) return explain(answer.error());
      const std::string& problem = answer.error().message;
      CCR_TRY(cluster_.pause(kRetryInterval));
      if (Clock::now() - began > kLookupInterval && std::exchange(last_problem, problem) != problem)
        note(fmt::format("warning: waiting for {}: {}", record_.spec.name, problem));
    }
  }

  bool is_unanswered() const { return is_unanswered_; }  // the last request, which the guest may yet get

 private:
  // Without etcd, the last primary may well answer.
  Result<> look_up() {
    if (Clock::now() < next_lookup_) return {};
    const Result<protocol::Record> found = cluster_.find(record_.spec.name);
    next_lookup_ = Clock::now() + (found ? kLookupInterval : kUploadLimit);
    if (!found) return {};
    if (found->spec.id != record_.spec.id) return fail("the workload was deleted and made anew");
    if (generation_of(*found) > generation_of(record_))
      return fail("a forced recovery has taken the workload back to an older state");
    if (rank_of(*found) > rank_of(record_)) record_ = *found;
    return {};
  }

  static Result<Answer> read(ByteView answer) {
    Reader reader(answer);
    const auto head = reader.fixed<FileAnswer>();
    const ByteView rest = reader.rest();
    if (!reader.ok()) return fail("the guest's answer is cut short");
    if (head.is_refused != 0) return fail("{}", as_text(rest));
    return Answer{head.trimmed, Bytes(rest.begin(), rest.end())};
  }

  static tl::unexpected<Error> explain(const Error& error) {
    if (error.kind == Error::Kind::kUnknownRequest)
      return fail("its primary's host runs ccr 0.5: upgrade ccr there first");
    return tl::unexpected(error);
  }

  const Cluster& cluster_;
  protocol::Record record_;
  std::string path_;
  std::function<Result<>()> check_;
  Time next_lookup_ = Clock::now() + kLookupInterval;
  bool is_unanswered_ = false;
};

}  // namespace

Result<> follow_guest_file(const Cluster& cluster, const protocol::Record& record, const std::string& path,
                           const Path& local, bool trims) {
  FollowedCopy copy = CCR_TRY(FollowedCopy::open(local, cluster.stop));
  FileLink link(cluster, record, path, [&copy] { return copy.check_in_place(); });
  FileRequest request{.kind = trims ? FileRequest::Kind::kTrim : FileRequest::Kind::kFollow,
                      .sender = copy.identity()};
  bool was_held_back = false;
  for (std::optional patience = kFirstAnswerLimit; !cluster.stop.stop_requested(); patience.reset()) {
    request.offset = copy.size();
    request.digest = copy.digest();
    const Result<Answer> answer = link.ask(request, {}, patience);
    if (!answer) return cluster.stop.stop_requested() ? Result<>() : tl::unexpected(answer.error());
    const bool is_held_back = trims && answer->trimmed + kPageSize <= request.offset;
    if (!std::exchange(was_held_back, is_held_back) && is_held_back)
      note(fmt::format("warning: {} is not trimmed while its program maps it", path));
    CCR_TRY(copy.append(answer->bytes));
    if (local == "-" && output_closed()) break;
    if (answer->bytes.size() < kBacklog) std::ignore = cluster.pause(kFollowInterval);
  }
  return {};
}

Result<> put_guest_file(const Cluster& cluster, const protocol::Record& record, const std::string& path,
                        ByteView contents, bool is_forced) {
  // It may replace one that `apply` has given. Only a program with a `main` takes any.
  const directory::FormerNote former = record.spec.streams == protocol::StreamKind::kPaced
                                           ? CCR_TRY(mark_files_unknown(*cluster.directory, record.spec))
                                           : directory::FormerNote{};
  FileLink link(cluster, record, path);
  FileRequest request{.kind = is_forced ? FileRequest::Kind::kPutByForce : FileRequest::Kind::kPut,
                      .sender = random_id(),
                      .size = contents.size()};
  do {
    const ByteView rest = contents.subspan(request.offset);
    const ByteView piece = rest.first(std::min(rest.size(), FileRequest::kLargestPiece));
    const Result<Answer> answer =
        link.ask(request, piece, request.offset == 0 ? kFirstAnswerLimit : kUploadLimit);
    if (!answer && link.is_unanswered() && piece.size() == rest.size())
      return fail("{}; it may be written all the same, now or later", answer.error().message);
    if (!answer) {
      std::ignore = put_back(*cluster.directory, record.spec.id, former);  // or they count as changed
      return tl::unexpected(answer.error());
    }
    request.offset += piece.size();
  } while (request.offset < contents.size());
  return {};
}

}  // namespace ccr::cli
