#include "posix/entry/file_requests.h"

#include <fcntl.h>

#include <charconv>

#include "channel/file_request.h"
#include "posix/base/runtime.h"
#include "posix/files/first_files.h"
#include "posix/memory/mappings.h"

namespace ccr::posix {
namespace {

using channel::FileAnswer;
using channel::FileRequest;
using Objection = String;  // empty if there is none

constexpr size_t kMostFollowedAtOnce = kMiB;  // clients wait while it is read
constexpr Duration kTrimmersClaim = 30s, kUploadsPatience = 2min;

struct Upload final : Alarm {
  void ring(Moment due) override;

  uint64_t id = 0;
  std::shared_ptr<Node> file;  // null once it is in place
};

constinit Lazy<Map<uint64_t, Upload>> uploads;

void Upload::ring(Moment /*due*/) { uploads->erase(uint64_t{id}); }

void send_head(const FileAnswer& head) {
  runtime::answer_operator(EventKind::kData, {reinterpret_cast<const uint8_t*>(&head), sizeof head});
}

String text_of(uint64_t number) {
  char digits[24];
  return {digits, std::to_chars(digits, std::end(digits), number).ptr};
}

Objection describe_error(long error) { return ::strerrordesc_np(static_cast<int>(-error)); }

// This is the only check between a wrong LOCAL and the loss of the bytes that it lacks.
Objection check_prefix(Contents& contents, const FileRequest& request) {
  const String has = "LOCAL has " + text_of(request.offset) + " bytes, ";
  if (request.offset < contents.trimmed()) {
    return has + "but the file's first " + text_of(contents.trimmed()) +
           " are trimmed: give the copy that has those";
  }
  const char* const causes =
      ": it is another file's copy, or the file was rewritten or replaced, or went back";
  if (request.offset > contents.size()) return has + "and the file only " + text_of(contents.size()) + causes;
  if (contents.digest_of_first(request.offset) == request.digest) return {};
  if (contents.trimmed() == 0) return has + "which are not the file's first" + causes;
  return has + "which are not the file's first" + causes +
         ". If only its end is wrong, keep a copy, and cut it to " + text_of(contents.trimmed()) + " bytes";
}

Objection check_follower(Node& file, const FileRequest& request) {
  Contents& contents = file.contents;
  const bool trims = request.kind == FileRequest::Kind::kTrim;
  if (!S_ISREG(file.mode)) return "it is not a regular file";
  if (trims && file.trimmer != request.sender && now() < file.trimmer_heard + kTrimmersClaim)
    return "another `ccr cp --trim` has trimmed it in the last 30 s, into another file";
  if (trims && contents.history().is_rewritten)
    return "its program has rewritten or preallocated it, and only a file that it appends to can be trimmed";
  if (contents.history().is_rewritten && contents.is_mapped(0, contents.size() + kPageSize))
    return "its program writes it through a mapping";
  return check_prefix(contents, request);
}

Objection follow(const FileRequest& request, const String& path) {
  const Place place = find_node(AT_FDCWD, path.c_str());
  if (place.error != 0) return describe_error(place.error);
  Node& file = *place.node;
  if (Objection objection = check_follower(file, request); !objection.empty()) return objection;
  if (request.kind == FileRequest::Kind::kTrim) {
    file.trimmer = request.sender;
    file.trimmer_heard = now();
    if (!has_private_mapping(file)) file.contents.trim_digested();
  }
  send_head({.trimmed = file.contents.trimmed()});
  uint8_t piece[kMaxEventData];  // this stack is not state
  const size_t end = std::min(file.contents.size(), request.offset + kMostFollowedAtOnce);
  for (size_t offset = request.offset; offset < end; offset += sizeof piece)
    runtime::answer_operator(EventKind::kData, {piece, file.contents.read(offset, piece)});
  return {};
}

// As first_files.h names it.
String lent_path_of(const Place& place) { return (path_of(place.folder) + '/' + place.name).substr(1); }

Objection check_target(const Place& place, const FileRequest& request) {
  if (place.error != 0) return describe_error(place.error);
  if (place.node ? place.node->is_folder() : place.ends_with_slash)
    return place.node ? "it is a folder: end it with a slash, or with a name" : "there is no such folder";
  if (!place.folder || place.folder->links == 0) return describe_error(-ENOENT);
  if (!place.node) return {};
  if (!S_ISREG(place.node->mode)) return "it is not a regular file";
  if (request.kind == FileRequest::Kind::kPutByForce || place.node->is_zone) return {};
  if (is_as_given(lent_path_of(place), *place.node)) return {};
  return "its program has made or changed that file, so replacing it needs --force";
}

// The program's own writes must not fail for this.
Objection begin_upload(const FileRequest& request) {
  Objection no_room = "it would take more than half of the " + text_of(Contents::room()) +
                      " bytes that files have left: see `ccr resize`";
  if (request.size > Contents::room() / 2 || !has_room()) return no_room;
  const auto file = make<Node>(S_IFREG | (DEFFILEMODE & ~creation_mask()));
  if (!file->contents.reserve(0, request.size)) return no_room;
  (*uploads)[request.sender].id = request.sender;
  (*uploads)[request.sender].file = file;
  return {};
}

// It counts as given by --file, and not as written by the program.
void put_in_place(const Place& place, const std::shared_ptr<Node>& file) {
  if (place.node) {
    file->mode = place.node->mode;
    place.folder->remove(place.name);
  }
  place.folder->add(place.name, file);
  file->modified = now();
  file->is_given = true;
  lent_paths()[lent_path_of(place)] = {file->modified};
}

Objection put(const FileRequest& request, const String& path, ByteView piece) {
  const auto known = uploads->find(request.sender);
  if (known != uploads->end() && !known->second.file) return send_head({}), Objection();
  const Place place = locate(AT_FDCWD, path.c_str(), Follow::kAll);
  Objection objection = check_target(place, request);
  if (objection.empty() && known == uploads->end())
    objection = request.offset == 0 ? begin_upload(request) : "its first part has expired";
  if (!objection.empty()) return uploads->erase(request.sender), objection;
  Upload& upload = (*uploads)[request.sender];
  upload.set(after(kUploadsPatience));
  Contents& contents = upload.file->contents;
  if (request.offset > contents.size()) return "a part is missing";
  if (request.offset == contents.size() && contents.write(request.offset, piece) != piece.size())
    return uploads->erase(request.sender), describe_error(-ENOSPC);
  if (contents.size() == request.size) put_in_place(place, std::exchange(upload.file, nullptr));
  send_head({});
  return {};
}

}  // namespace

void answer_file_request(ByteView data) {
  Reader reader(data);
  const auto request = reader.fixed<FileRequest>();
  const String path(as_text(reader.raw(request.path_size)));
  const Objection objection =
      !reader.ok() || request.kind > FileRequest::Kind::kPutByForce
          ? "its program was linked with an older ccr, which does not know that request"
      : request.kind >= FileRequest::Kind::kPut ? put(request, path, reader.rest())
                                                : follow(request, path);
  if (objection.empty()) return;
  send_head({.is_refused = 1});
  runtime::answer_operator(EventKind::kData, as_bytes(objection));
}

}  // namespace ccr::posix
