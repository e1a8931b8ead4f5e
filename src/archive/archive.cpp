#include "archive/archive.h"

#include "base/url.h"

namespace ccr::archive {
namespace {

constexpr std::string_view kS3Scheme = "s3://";
constexpr std::string_view kFileScheme = "file://";
constexpr const char* kReadmeName = "README";
constexpr std::string_view kReadme = "An archive of ccr, for `ccr create --from` and `ccr replies`.\n";

std::string normal(const Path& path) { return (path / "").lexically_normal().parent_path(); }

bool is_loss(const Error& error) {
  return error.code == ENOENT || error.code == EBADMSG || error.code == EIO;
}

bool is_s3_url(std::string_view url) { return url.starts_with(kS3Scheme); }

}  // namespace

Result<std::string> canonical_url(const std::string& url) {
  // A bucket's name has neither character.
  if (is_s3_url(url) && url.find_first_of(":@", kS3Scheme.size()) < url.find('/', kS3Scheme.size()))
    return fail(
        "an s3:// URL has no user or port: set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and "
        "AWS_ENDPOINT_URL");
  if (is_s3_url(url)) return std::string(kS3Scheme) + normal(url.substr(kS3Scheme.size()));
  const std::string path = url.substr(url.starts_with(kFileScheme) ? kFileScheme.size() : 0);
  std::error_code error;
  const Path absolute = std::filesystem::absolute(path, error);
  // `s3:/vault` or `host:/vault` is meant to be at another site, and must not become a folder here.
  const bool looks_remote = path.find(':') < path.find('/') || path.find("://") != std::string::npos;
  if (error || looks_remote)
    return fail("'{}' is neither a folder nor s3://BUCKET/PREFIX", without_password(url));
  return normal(absolute);
}

Result<std::vector<std::string>> names_under(const std::string& url, const std::stop_token& stop) {
  return CCR_TRY(Archive::open(url, {}, Archive::IfAbsent::kFail, stop)).store().folders();
}

Result<Archive> Archive::open(const std::string& url, std::optional<Key> key, IfAbsent if_absent,
                              const std::stop_token& stop) {
  const std::string place = CCR_TRY(canonical_url(url));
  if (is_s3_url(place)) {
    std::shared_ptr<ObjectStore> store = CCR_TRY(open_s3_store(place.substr(kS3Scheme.size()), stop));
    return Archive(std::move(store), place, std::move(key), stop);
  }
  if (if_absent == IfAbsent::kCreate) CCR_TRY(make_private_directory(place));
  return Archive(open_folder_store(place), place, std::move(key), stop);
}

tl::unexpected<Error> Archive::missing(const std::string& name) const {
  return tl::unexpected(Error{fmt::format("{}/{} is missing", url_, name), ENOENT});
}

Error Archive::unusable(const std::string& name, const Error& error) const {
  return {fmt::format("cannot use {}/{}: {}", url_, name, error.message), EBADMSG};
}

tl::unexpected<Error> Archive::misfit(const std::string& name) const {
  return fail("{}/{} is of another history than the objects before it", url_, name);
}

Result<Digested> Archive::get(const std::string& name, const std::string& place) const {
  if (stop_.stop_requested()) return fail("interrupted");
  Result<Bytes> object = store_->get(place);
  if (!object && object.error().code == ENOENT) return missing(name);
  return unwrap(name, CCR_TRY(object), key_).map_error(std::bind_front(&Archive::unusable, this, name));
}

Result<Digested> Archive::get_from_log(Number number) const {
  Result<Digested> object = get(log_name(number));
  if (object || !is_loss(object.error())) return object;
  Result<Digested> copy = get(log_name(number), copy_name(number));
  return copy || !is_loss(copy.error()) ? copy : object;
}

// A request that was repeated may meet its own first try.
Result<Digest> Archive::write(const std::string& name, ByteView payload) const {
  const Digested object = wrap(name, payload, key_);
  if (object.bytes.size() > kMaxObjectSize) return fail("{}/{} would be too large", url_, name);
  if (Result<> created = store_->create(name, object.bytes.view()); !created) {
    if (created.error().code != EEXIST ||
        !std::ranges::equal(CCR_TRY(store_->get(name)), object.bytes.view()))
      return tl::unexpected(created.error());
  }
  return object.digest;
}

Result<Number> Archive::last_named() const {
  const std::vector<BaseId> all = CCR_TRY(bases());
  return all.empty() ? 0 : all.back().first_object;
}

Result<Number> Archive::newest_claim() const {
  Number last = 0;
  CCR_TRY(store_->list(kClaimsFolder, "", [&](const Listed& copy) {
    last = parse_log_name(copy.name.substr(kClaimsFolder.size() + 1)).value_or(last);
    return true;
  }));
  return last;
}

Result<Archive::End> Archive::last_listed(Number from) const {
  End end;
  CCR_TRY(store_->list(kLogFolder, from > 0 ? log_name(from - 1) : "", [&](const Listed& object) {
    end.object = parse_log_name(object.name).value_or(end.object);
    return true;
  }));
  end.claim = CCR_TRY(newest_claim());
  if (end.claim >= from) end.object = std::max(end.object, end.claim);
  return end;
}

Result<Archive::End> Archive::find_end(Number known) const {
  if (known == 0) known = CCR_TRY(last_named());
  const End end = CCR_TRY(last_listed(known));
  if (end.object < known) return missing(log_name(known));
  return end;
}

Result<Number> Archive::last_number(Number known) const { return CCR_TRY(find_end(known)).object; }

// If the store has lost its newest objects, a claim takes a number that a writer has passed already, and
// which does not stop that one's next object.
Result<LogObject> Archive::as_claimed(LogObject last, Number claim) const {
  LogHeader& header = last.header;
  if (claim == 0 || claim >= header.number) return last;
  const Result<LogObject> read = read_header(claim);
  if (!read) return is_loss(read.error()) ? last : read;
  const LogHeader& claimed = read->header;
  if (claimed.claims < header.claims || (claimed.claims == header.claims && claimed.owner == header.owner))
    return last;
  const std::vector<BaseId> all = CCR_TRY(bases());
  if (!all.empty() && claim < all.front().first_object) return last;  // it came where `--keep` had made room
  header.owner = claimed.owner;
  header.former_owners = claimed.former_owners;
  header.claims = claimed.claims;
  header.is_handed_over = false;
  return last;
}

Result<LogObject> Archive::last(Number known) const {
  const End end = CCR_TRY(find_end(known));
  if (end.object == 0) return LogObject();
  return as_claimed(CCR_TRY(read_header(end.object)), end.claim);
}

Result<LogObject> Archive::readable_up_to(Number end) const {
  constexpr Number kMostDamaged = 100;
  if (end == 0) return LogObject();
  for (Number number = end;; --number) {
    Result<LogObject> object = read_header(number);
    if (object || !is_loss(object.error()) || number == 1 || end - number == kMostDamaged) return object;
  }
}

Result<LogObject> Archive::last_readable() const {
  const End end = CCR_TRY(find_end());
  return as_claimed(CCR_TRY(readable_up_to(end.object)), end.claim);
}

Result<LogObject> Archive::last_to_follow(Number known) const {
  const Number named = known != 0 ? known : CCR_TRY(last_named());
  End listed = CCR_TRY(last_listed(named));
  if (listed.object < named) listed = CCR_TRY(last_listed(0));
  LogObject last = CCR_TRY(readable_up_to(listed.object));
  last = CCR_TRY(as_claimed(std::move(last), listed.claim));
  const Number end = std::max(listed.object, named);
  if (last.header.number == end) return last;
  if (listed.object == 0) return missing(log_name(end));
  // 0.5.0 kept no copies, so whatever follows a mark may have been a claim.
  if (last.header.is_handed_over || listed.claim > last.header.number)
    return fail("{}/{} is damaged or missing, and may be another site's claim", url_, log_name(end));
  last.header.number = end;
  last.digest = 0;
  return last;
}

Result<LogObject> Archive::read_header(Number number) const {
  const std::string name = log_name(number);
  const Digested payload = CCR_TRY(get_from_log(number));
  LogHeader header = CCR_TRY(
      decode_log_header(payload.bytes.view()).map_error(std::bind_front(&Archive::unusable, this, name)));
  if (header.number != number) return misfit(name);
  return LogObject{std::move(header), {}, payload.digest};
}

Result<std::map<std::string, std::string>> Archive::stamps(const std::string& after,
                                                           const std::string& last) const {
  std::map<std::string, std::string> found;
  CCR_TRY(store_->list(after.substr(0, after.find('/')), after, [&](const Listed& object) {
    if (object.name <= last) found[object.name] = object.stamp;
    return object.name < last;
  }));
  return found;
}

// Nothing removes the README, and a base goes only once there is a later one.
Result<bool> Archive::was_emptied() const {
  const Result<Bytes> readme = store_->get(kReadmeName);
  if (!readme && readme.error().code != ENOENT) return tl::unexpected(readme.error());
  return !readme && CCR_TRY(bases()).empty();
}

Result<Number> Archive::first_number() const {
  std::optional<Number> first;
  CCR_TRY(store_->list(kLogFolder, "", [&](const Listed& object) {
    first = parse_log_name(object.name);
    return !first;
  }));
  return first.value_or(0);
}

Result<LogObject> Archive::read(Number number) const {
  const std::string name = log_name(number);
  const Digested payload = CCR_TRY(get_from_log(number));
  LogObject object = CCR_TRY(
      decode_log_object(payload.bytes.view()).map_error(std::bind_front(&Archive::unusable, this, name)));
  if (object.header.number != number) return misfit(name);
  object.digest = payload.digest;
  return object;
}

tl::unexpected<Error> Archive::cannot_keep_writers_apart() const {
  return fail(
      "the server of {} ignores If-None-Match on writes that overlap, so it cannot keep two writers apart; "
      "once "
      "that is mended, remove {} in it and beside it",
      url_, kCaughtName);
}

// This rests on no condition: of two winners, the one that looks later sees the other.
Result<> Archive::check_sole_winner(const LogHeader& claim) const {
  const std::string start = fmt::format("winners/{:012}-", claim.number);
  const std::string own = fmt::format("{}{:016x}", start, claim.owner);
  Result<> noted = store_->create(own, as_bytes(start));
  if (!noted && noted.error().code != EEXIST) return noted;
  auto winners = CCR_TRY(stamps(start, start + "~"));
  std::erase_if(winners,
                [&](const auto& one) { return one.first.size() != own.size(); });  // a folder's drafts
  if (winners.size() == 1) return {};
  *keeps_writers_apart_ = false;
  const Result<> marked = store_->create(kCaughtName, as_bytes(kCaughtText));
  return fail("another site has won the same claim, since {}{}", cannot_keep_writers_apart().value().message,
              marked || marked.error().code == EEXIST ? "" : "; " + marked.error().message);
}

// Some servers ignore the condition of a write, or look at it only as the write begins. Two writers would
// then both succeed.
Result<> Archive::check_conditional_writes() const {
  if (*keeps_writers_apart_) return {};
  const Result<Bytes> mark = store_->get(kCaughtName);
  if (mark) return cannot_keep_writers_apart();
  if (mark.error().code != ENOENT) return tl::unexpected(mark.error());
  Result<> created;
  for (int tries = 0; tries < 2 && created; ++tries) created = store_->create(kReadmeName, as_bytes(kReadme));
  if (created)
    return fail("the server of {} ignores If-None-Match, so it cannot keep two writers apart", url_);
  if (created.error().code != EEXIST) return created;
  if (!CCR_TRY(store_->has_atomic_writes())) return cannot_keep_writers_apart();
  *keeps_writers_apart_ = true;
  return {};
}

Result<LogObject> Archive::append(const LogHeader& header, std::span<const protocol::Entry> entries) const {
  CCR_TRY(check_conditional_writes());
  const Digest digest = CCR_TRY(write(log_name(header.number), encode(header, entries)));
  return LogObject{header, {}, digest};
}

Result<LogObject> Archive::append_claim(const LogHeader& header) const {
  LogObject claim = CCR_TRY(append(header));
  const Bytes stored = CCR_TRY(store_->get(log_name(header.number)));
  const Result<> copied = store_->create(copy_name(header.number), stored);
  if (!copied && copied.error().code != EEXIST) return tl::unexpected(copied.error());
  return claim;
}

Archive::Boundary Archive::search(Number first, Number last,
                                  const std::function<bool(const LogHeader&)>& is_past,
                                  Unreadable unreadable) const {
  Boundary boundary;
  for (Number end = last + 1; first < end;) {
    const Number middle = first + (end - first) / 2;
    if (Result<LogObject> object = read(middle); object && !is_past(object->header)) {
      boundary.before = std::move(*object);
      first = middle + 1;
    } else if (!object && unreadable == Unreadable::kIsBefore) {
      first = middle + 1;
    } else {
      boundary.past = std::move(object);
      end = middle;
    }
  }
  return boundary;
}

Result<std::vector<BaseId>> Archive::bases() const {
  std::vector<BaseId> all;
  CCR_TRY(store_->list(kBasesFolder, "", [&](const Listed& object) {
    if (const std::optional<BaseId> base = parse_manifest_name(object.name)) all.push_back(*base);
    return true;
  }));
  return all;
}

Result<Manifest> Archive::read(const BaseId& base) const {
  const std::string name = manifest_name(base);
  const Digested payload = CCR_TRY(get(name));
  return decode_manifest(payload.bytes.view()).map_error(std::bind_front(&Archive::unusable, this, name));
}

Result<Blob> Archive::get(const std::string& name, Digest digest) const {
  const Digested payload = CCR_TRY(get(name));
  if (payload.digest != digest) return misfit(name);
  return payload.bytes;
}

Result<Blob> Archive::read_part(const BaseId& base, size_t part, Digest digest) const {
  return get(part_name(base, part), digest);
}

Result<Blob> Archive::read_piece(const LogHeader& header, size_t piece) const {
  const std::string name = piece_name(header.number, header.nonce, piece);
  const Blob payload = CCR_TRY(get(name, header.pieces[piece]));
  return decode_piece(payload.view()).map_error(std::bind_front(&Archive::unusable, this, name));
}

}  // namespace ccr::archive
