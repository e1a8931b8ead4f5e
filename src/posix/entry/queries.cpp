#include "posix/entry/queries.h"

#include "posix/base/calls.h"
#include "posix/files/tree.h"
#include "posix/threads/ending.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

constexpr size_t kLargestFile = 512 * kMiB;  // that a host takes
constexpr size_t kLongestListing = 2 * kKiB;

void refuse_query(std::string_view reason) { runtime::answer_operator(EventKind::kClose, as_bytes(reason)); }

String describe_folder(const Node& folder) {
  String text = folder.entries.empty() ? "it is an empty folder" : "it is a folder, which holds";
  for (const auto& [name, node] : folder.entries) {
    if (text.size() > kLongestListing) return text + " ...";
    text += ' ' + name + (node->is_folder() ? "/" : "");
  }
  return text;
}

}  // namespace

void take_operators_signal(int signal) {
  if (has_ended()) return refuse_query("its program has ended");
  if (signal == SIGKILL) return kill_program();
  if (!is_signal(signal) || signal == SIGSTOP) return refuse_query("a guest cannot take that signal");
  const Fate fate = fate_of(signal);
  if (fate == Fate::kFatal && signal != SIGTERM)
    return refuse_query("its program has no handler for it, and only TERM and KILL may end a program so");
  if (fate != Fate::kIgnored && channel::asks_to_end(signal)) {
    if (is_asked_to_end() || (was_ever_asked_to_end() && fate == Fate::kFatal)) report(Reason::kAskedAgain);
    note_asked_to_end();
  }
  siginfo_t info = make_signal(signal, SI_USER);
  info.si_pid = 1;
  if (send_signal(info) != 0) refuse_query("too many signals wait for its program");
}

void answer_with_file(std::string_view path) {
  const Place place = find_node(AT_FDCWD, String(path).c_str());
  if (place.error != 0) return refuse_query(::strerrordesc_np(static_cast<int>(-place.error)));
  const Node& node = *place.node;
  if (node.is_folder()) return refuse_query(describe_folder(node));
  if (!S_ISREG(node.mode)) return refuse_query("it is not a regular file");
  if (node.contents.trimmed() != 0)
    return refuse_query(
        "its beginning is trimmed: `ccr cp --follow` adds the rest to the copy that has that");
  if (node.contents.size() > kLargestFile) return refuse_query("it is larger than 512MiB");
  uint8_t piece[kMaxEventData];  // this stack is not state
  for (size_t offset = 0; offset < node.contents.size(); offset += sizeof piece)
    runtime::answer_operator(EventKind::kData, {piece, node.contents.read(offset, piece)});
}

}  // namespace ccr::posix
