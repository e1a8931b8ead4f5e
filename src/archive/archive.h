// One workload's archive, object by object. It checks whatever it reads. Copying is cheap, any thread may
// call, and the calls block.
#pragma once

#include <atomic>
#include <functional>

#include "archive/object_store.h"
#include "archive/objects.h"

namespace ccr::archive {

// The one way to write it, from any working directory.
Result<std::string> canonical_url(const std::string& url);
// The names of the folders there, each of which may be an archive.
Result<std::vector<std::string>> names_under(const std::string& url, const std::stop_token& stop);

class Archive {
 public:
  enum class IfAbsent : uint8_t { kFail, kCreate };  // a folder; a bucket must exist

  static Result<Archive> open(const std::string& url, std::optional<Key> key, IfAbsent if_absent,
                              const std::stop_token& stop);
  Archive(std::shared_ptr<ObjectStore> store, std::string url, std::optional<Key> key,
          std::stop_token stop = {})
      : store_(std::move(store)), url_(std::move(url)), key_(std::move(key)), stop_(std::move(stop)) {}

  Result<Archive> uninterruptible() const {
    return open(url_, key_, IfAbsent::kFail, {});
  }  // for cleaning up

  // An archive of its own, with the log that was out of reach as that run began. It is often empty.
  Archive stretch_before(Number run) const;

  const std::string& url() const { return url_; }
  ObjectStore& store() const { return *store_; }
  Result<> check_conditional_writes() const;  // as the first append does

  struct End {
    Number object = 0;  // 0 for an empty log
    Number claim = 0;   // the newest, if there is any

    bool operator==(const End&) const = default;
  };
  // These three fail if the log ends before `known`, or before an object that a base names. An object that
  // any `last` returns names the owner by the newest claim, even if its writer never saw that.
  Result<End> find_end(Number known = 0) const;
  Result<Number> last_number(Number known = 0) const;
  Result<LogObject> last(Number known = 0) const;  // without its entries
  // For readers that may not need the very end. It looks back over a few damaged objects.
  Result<LogObject> last_readable() const;
  // For writers. If the log ends with objects that are damaged or lost, and were no claims, this stands in
  // for the last of them, and has the fields of the one before.
  Result<LogObject> last_to_follow(Number known = 0) const;
  Result<Number> first_number() const;
  Result<LogObject> read(Number number) const;
  Result<LogObject> read_header(Number number) const;  // it checks the entries' bytes too
  // Fails with EEXIST if somebody else has written that number. Returns the object without its entries.
  Result<LogObject> append(const LogHeader& header, std::span<const protocol::Entry> entries = {}) const;
  // Also stores a copy, which stands in for it. Its loss would revive the mark or the owner before it.
  Result<LogObject> append_claim(const LogHeader& header) const;
  Result<> check_sole_winner(const LogHeader& claim) const;  // and marks a store that has let two win

  // Where `is_past` turns true among those objects.
  struct Boundary {
    std::optional<LogObject> before;
    std::optional<Result<LogObject>> past;
  };
  enum class Unreadable : uint8_t { kIsPast, kIsBefore };
  Boundary search(Number first, Number last, const std::function<bool(const LogHeader&)>& is_past,
                  Unreadable unreadable = Unreadable::kIsPast) const;

  Result<std::vector<BaseId>> bases() const;  // in order
  Result<Manifest> read(const BaseId& base) const;
  Result<Blob> read_part(const BaseId& base, size_t part, Digest digest) const;
  Result<Blob> read_piece(const LogHeader& header, size_t piece) const;  // decoded
  Result<Blob> get(const std::string& name, Digest digest) const;        // its payload
  Result<Digested> get(const std::string& name) const { return get(name, name); }
  Result<Digest> write(const std::string& name, ByteView payload) const;

  // Of the objects between those two names of one folder, by name.
  Result<std::map<std::string, std::string>> stamps(const std::string& after, const std::string& last) const;
  Result<bool> was_emptied() const;  // if it had begun; a writer may have added to the log since

  tl::unexpected<Error> missing(const std::string& name) const;
  tl::unexpected<Error> misfit(const std::string& name) const;  // for an object that is not the one meant

 private:
  Result<Digested> get(const std::string& name, const std::string& place) const;
  Result<Digested> get_from_log(Number number) const;
  Result<Number> last_named() const;  // by a base
  Result<Number> newest_claim() const;
  Result<End> last_listed(Number from) const;  // its object is 0 if there is none from there on
  Result<LogObject> readable_up_to(Number end) const;
  Result<LogObject> as_claimed(LogObject last, Number claim) const;
  tl::unexpected<Error> cannot_keep_writers_apart() const;
  Error unusable(const std::string& name, const Error& error) const;

  std::shared_ptr<ObjectStore> store_;
  std::string url_;
  std::optional<Key> key_;
  std::stop_token stop_;
  std::shared_ptr<std::atomic<bool>> keeps_writers_apart_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace ccr::archive
