#include "posix/files/first_files.h"

#include <charconv>
#include <ranges>

#include "channel/file_bundle.h"
#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/files/devices.h"
#include "posix/files/tree.h"
#include "posix/files/zones.h"
#include "posix/memory/stacks.h"
#include "posix/sockets/destinations.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier): the linker's names
extern "C" const char __executable_start[], __data_start[];

namespace ccr::posix {
namespace {

constexpr std::pair<std::string_view, std::string_view> kSystemFiles[] = {
    {"etc/hosts", "127.0.0.1 localhost ccr\n::1 localhost\n"},
    {"etc/passwd", "root:x:0:0::/:\nguest:x:1000:1000::/:\nnobody:x:65534:65534::/:\n"},
    {"etc/group", "root:x:0:\nguest:x:1000:\nnogroup:x:65534:\n"},
    {"etc/protocols", "ip 0 IP\ntcp 6 TCP\nudp 17 UDP\nipv6 41 IPv6\n"},
    {"etc/services",
     "echo 7/tcp\necho 7/udp\ndiscard 9/tcp\ndiscard 9/udp\ndaytime 13/tcp\nftp-data 20/tcp\nftp 21/tcp\n"
     "ssh 22/tcp\ntelnet 23/tcp\nsmtp 25/tcp mail\ndomain 53/tcp\ndomain 53/udp\nhttp 80/tcp www\n"
     "pop3 110/tcp pop-3\nnntp 119/tcp\nntp 123/udp\nimap2 143/tcp imap\nsnmp 161/tcp\nsnmp 161/udp\n"
     "snmp-trap 162/udp snmptrap\nldap 389/tcp\nhttps 443/tcp\nhttps 443/udp\nsubmissions 465/tcp smtps\n"
     "syslog 514/udp\nsubmission 587/tcp\nldaps 636/tcp\nimaps 993/tcp\npop3s 995/tcp\nsocks 1080/tcp\n"
     "mysql 3306/tcp\nxmpp-client 5222/tcp\npostgresql 5432/tcp postgres\namqps 5671/tcp\namqp 5672/tcp\n"
     "redis 6379/tcp\nircd 6667/tcp\nhttp-alt 8080/tcp webcache\n"},
    {"etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\nservices: files\nprotocols: files\n"}};

constinit Lazy<Map<String, Loan>> lent;

// With any folders on the way to it. A path that ends with a slash is a folder's.
Node& provide(std::string_view path, mode_t mode = S_IFREG | DEFFILEMODE) {
  Node* node = &root();
  while (!path.empty()) {
    const String name(path.substr(0, path.find('/')));
    const mode_t wanted = name.size() < path.size() ? S_IFDIR | ACCESSPERMS : mode;
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    if (const auto old = node->entries.find(name);
        old != node->entries.end() && ((old->second->mode ^ wanted) & S_IFMT) != 0)
      node->remove(name);
    if (!node->entries.contains(name)) node->add(name, make<Node>(wanted & ~creation_mask()));
    node = node->entries[name].get();
  }
  return *node;
}

void store(std::string_view path, std::string_view text) {
  Contents& contents = provide(path).contents;
  contents.resize(0);
  if (contents.write(0, as_bytes(text)) != text.size())
    guest::die({"has no room for its files, which may take half of --memory"});
}

// A file is replaced, and not rewritten, since the program may have given the old one another name.
void import_file(std::string_view path, ByteView bytes) {
  const Place old = find_name(AT_FDCWD, String(path).c_str());
  if (old.error == 0 && S_ISREG(old.node->mode)) {
    old.folder->remove(old.name);
    provide(path).mode = old.node->mode;
  }
  store(path, as_text(bytes));
  Node& node = provide(path);
  node.is_given = true;
  (*lent)[String(path)] = {node.modified, true};
}

// The program can always read what it is given.
void import_mode(std::string_view path, ByteView bytes) {
  Node& node = provide(path);
  node.mode = (node.mode & S_IFMT) | (Reader(bytes).fixed<uint16_t>() & ACCESSPERMS) | S_IRUSR;
}

void await_load(const String& path, Node& node) {
  for (const auto& [name, entry] : node.entries)
    await_load(path.empty() ? name : (path + '/').append(name), *entry);
  if (!S_ISREG(node.mode) || node.contents.size() == 0 || node.is_zone || path.starts_with("proc/self/") ||
      is_as_given(path, node))
    return;
  if (!std::exchange(node.awaits_load, true)) ++load_progress().files;
}

bool holds(const Contents& contents, ByteView bytes) {
  if (contents.size() != bytes.size() || contents.trimmed() != 0) return false;
  for (size_t done = 0; done < bytes.size(); done += kKiB) {
    uint8_t stored[kKiB];
    if (std::memcmp(stored, &bytes[done], contents.read(done, stored)) != 0) return false;
  }
  return true;
}

// A folder's name ends with a slash.
bool would_replace_own_file(std::string_view name, ByteView bytes) {
  if (const size_t slash = name.rfind('/', name.size() - 2);
      slash != std::string_view::npos && would_replace_own_file(name.substr(0, slash + 1), {}))
    return true;
  const bool is_folder = name.ends_with('/');
  const String path(name.substr(0, name.size() - (is_folder ? 1 : 0)));
  const Place old = find_name(AT_FDCWD, path.c_str());
  if (old.error != 0) return false;
  const bool stays =
      is_folder ? old.node->is_folder() : S_ISREG(old.node->mode) && holds(old.node->contents, bytes);
  return !stays && !is_as_given(path, *old.node);
}

bool is_unchanged(const Node& file, const Loan& loan) {
  return file.is_given && file.modified == loan.modified;
}

bool is_in_lent_folder(std::string_view path) {
  for (size_t slash = path.find('/'); slash != std::string_view::npos; slash = path.find('/', slash + 1)) {
    if (lent->contains(path.substr(0, slash + 1))) return true;
  }
  return false;
}

// From each folder that is given again, or from anywhere if this start names all that the program is to have.
// What the program has made or changed there is its own, and stays.
void remove_withdrawn_files(const Map<String, Loan>& earlier) {
  const bool is_whole = channel::replaces_all_inputs(runtime::lent_files());
  for (const auto& [path, loan] : std::views::reverse(earlier)) {
    if (lent->contains(path) ||
        !(is_in_lent_folder(path) || (is_whole && loan.is_from_start && !path.ends_with('/'))))
      continue;
    const Place place = find_name(AT_FDCWD, path.c_str());
    if (place.error == 0 &&
        (place.node->is_folder() ? place.node->entries.empty() : is_unchanged(*place.node, loan)))
      place.folder->remove(place.name);
  }
}

String describe_range(uintptr_t first, uintptr_t end, std::string_view rights) {
  String line;
  for (const uintptr_t address : {first, end}) {
    char digits[16];
    line.append(digits, std::to_chars(digits, std::end(digits), address, 16).ptr) +=
        address == first ? '-' : ' ';
  }
  return (line += rights) += " 00000000 00:00 0\n";
}

}  // namespace

void make_first_files(uintptr_t stack_bottom) {
  for (const char* folder : {"dev/shm/", "run/", "tmp/", "var/lib/", "var/log/", "var/run/", "var/tmp/"})
    provide(folder);
  for (const auto& [path, open] : {std::pair(+"dev/null", &open_null),
                                   {"dev/zero", open_zeros},
                                   {"dev/random", open_random},
                                   {"dev/urandom", open_random},
                                   {"dev/stdin", open_silence},
                                   {"dev/stdout", open_log},
                                   {"dev/stderr", open_log}}) {
    provide(path, S_IFCHR | DEFFILEMODE).open_device = open;
  }
  for (const auto& [path, text] : kSystemFiles) {
    if (path == "etc/services") {
      provide(path).packed = as_bytes(text);  // few programs read it, and until then it takes no room
    } else {
      store(path, text);
    }
  }
  // libc looks here for the first thread's stack, and to see whether a format is constant.
  const auto code = reinterpret_cast<uintptr_t>(__executable_start),
             data = reinterpret_cast<uintptr_t>(__data_start);
  store("proc/self/maps",
        describe_range(code, data, "r-xp") + describe_range(stack_bottom, stack_bottom + kStackSize, "rw-p"));
  for (const auto open : {open_silence, open_log, open_log}) install(open(nullptr), 0);
}

bool is_as_given(const String& path, const Node& node) {
  if (node.is_folder())
    return std::ranges::all_of(node.entries, [&](const auto& entry) {
      return is_as_given(path + '/' + entry.first, *entry.second);
    });
  const auto given = lent->find(path);
  if (given != lent->end()) return is_unchanged(node, given->second);
  return std::ranges::any_of(kSystemFiles, [&](const auto& file) { return file.first == path; });
}

Map<String, Loan>& lent_paths() { return *lent; }

void report_replaced_file() {
  uint32_t number = 0;
  bool is_found = false;
  channel::visit_bundle(runtime::lent_files(), [&](std::string_view name, ByteView bytes) {
    is_found = is_found || (!channel::is_setting(name) && would_replace_own_file(name, bytes));
    number += is_found ? 0 : 1;
  });
  if (is_found) report(Reason::kFileReplaced, number);
}

void import_lent_files() {
  Map<String, Loan> earlier = std::exchange(*lent, {});
  channel::visit_bundle(runtime::lent_files(), [](std::string_view path, ByteView bytes) {
    if (!channel::is_setting(path)) import_file(path, bytes);
  });
  channel::visit_bundle(
      channel::find_in_bundle(runtime::lent_files(), channel::kModesEntry).value_or(ByteView()), import_mode);
  remove_withdrawn_files(earlier);
  lent->merge(earlier);
  await_load({}, root());
  import_zones();
  set_destinations(as_text(
      channel::find_in_bundle(runtime::lent_files(), channel::kDestinationsEntry).value_or(ByteView())));
}

}  // namespace ccr::posix
