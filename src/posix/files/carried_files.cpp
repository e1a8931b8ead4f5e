#include "posix/files/carried_files.h"

#include "posix/entry/environment.h"
#include "posix/files/first_files.h"
#include "posix/files/tree.h"
#include "posix/memory/mappings.h"
#include "posix/sockets/ports.h"

namespace ccr::posix {
namespace {

constexpr uint64_t kVersion = 2;  // only where a program of 0.5.0 must refuse it
constexpr uint64_t kEndOfPages = UINT64_MAX;
constexpr uint64_t kIdAfterAnyOf050 = 6'000'000;

void put_number(uint64_t number) { ccr_save(&number, sizeof number); }

void put_text(std::string_view text) {
  put_number(text.size());
  ccr_save(text.data(), text.size());
}

void take_bytes(void* to, size_t size) {
  if (ccr_load(to, size) != size) guest::die({"was given files that are cut short"});
}

uint64_t take_number() {
  uint64_t number = 0;
  take_bytes(&number, sizeof number);
  return number;
}

String take_text() {
  String text(take_number(), '\0');
  take_bytes(text.data(), text.size());
  return text;
}

void require_room(bool has_it) {
  if (!has_it) guest::die({"has no room for its files, which may take half of --memory"});
}

// The new program has devices and a /proc/self/maps of its own, and binds its sockets again. It gets the
// time zones that were used, in case it is given none.
void save_folder(const Node& folder, const Node* maps) {
  for (const auto& [name, node] : folder.entries) {
    if (S_ISCHR(node->mode) || S_ISSOCK(node->mode) || node.get() == maps || !node->packed.empty()) continue;
    put_text(name);
    for (const uint64_t number : {node->mapped_size / kPageSize << 32 | node->mode, node->number})
      put_number(number);
    if (node->is_folder()) {
      save_folder(*node, maps);
    } else {
      put_text(node->target);
      put_number(node->contents.size());
      node->contents.for_each_page([](size_t offset, ByteView bytes) {
        put_number(offset);
        ccr_save(bytes.data(), bytes.size());
      });
      put_number(kEndOfPages);
    }
    put_number(node->modified.count());
  }
  put_text("");
}

// Those whose history is more than appending.
void list_histories(const Node& folder, Map<uint64_t, const Node*>& found) {
  for (const auto& [name, node] : folder.entries) {
    if (node->contents.trimmed() != 0 || node->contents.history().is_rewritten)
      found[node->number] = node.get();
    list_histories(*node, found);
  }
}

void save_zone_numbers(const Node& folder) {
  for (const auto& [name, node] : folder.entries) {
    if (node->is_zone && node->packed.empty()) put_number(node->number);
    save_zone_numbers(*node);
  }
}

// A time that no file has stands for one that the program has changed, even if it has set the time back.
void save_loans() {
  for (const auto& [path, loan] : lent_paths()) {
    const Place place = find_name(AT_FDCWD, path.c_str());
    put_text(path);
    put_number(place.error == 0 && place.node->is_given ? loan.modified.count() : UINT64_MAX);
  }
  put_text("");
}

void load_loans() {
  for (String path = take_text(); !path.empty(); path = take_text()) {
    const Moment modified(take_number());
    lent_paths()[path] = {modified};
    const Place place = find_name(AT_FDCWD, path.c_str());
    if (place.error == 0 && place.node->modified == modified) place.node->is_given = true;
  }
}

void save_history(const Node& file) {
  const auto& [trimmed, is_rewritten] = file.contents.history();
  for (const uint64_t number : {file.number, trimmed.size, trimmed.value, uint64_t{is_rewritten},
                                file.trimmer, static_cast<uint64_t>(file.trimmer_heard.count())})
    put_number(number);
}

class Loader {
 public:
  void load_folder(Node& folder) {
    for (String name = take_text(); !name.empty(); name = take_text()) {
      require_room(has_room());
      const uint64_t pages_and_mode = take_number();
      const auto mode = static_cast<mode_t>(pages_and_mode);
      std::shared_ptr<Node>& node = by_old_number_[take_number()];
      const auto old = folder.entries.find(name);
      const bool is_there = old != folder.entries.end();
      const bool is_kept = is_there && S_ISDIR(mode) && old->second->is_folder();
      if (!node) node = is_kept ? old->second : make<Node>(mode);
      if (is_there && !is_kept) folder.remove(name);
      if (!is_kept) folder.add(name, node);
      node->mode = mode;
      if (const size_t pages = pages_and_mode >> 32) lay_mapping_ready(node, pages * kPageSize);
      node->is_folder() ? load_folder(*node) : load_file(*node);
      node->modified = Moment(take_number());
    }
  }

  void load_histories(uint64_t count) {
    for (const auto& [number, node] : by_old_number_) node->contents.set_history({});
    for (; count > 0; --count) {
      const auto found = by_old_number_.find(take_number());
      const Contents::History history{{take_number(), take_number()}, take_number() != 0};
      const uint64_t trimmer = take_number();
      const Moment heard(take_number());
      if (found == by_old_number_.end()) continue;
      found->second->contents.set_history(history);
      found->second->trimmer = trimmer;
      found->second->trimmer_heard = heard;
    }
  }

  void mark_zone(uint64_t old_number) {
    if (const auto found = by_old_number_.find(old_number); found != by_old_number_.end())
      found->second->is_zone = true;
  }

 private:
  // One with several names comes once for each.
  void load_file(Node& file) {
    file.target = take_text();
    const size_t size = take_number();
    for (uint64_t offset = take_number(); offset != kEndOfPages; offset = take_number()) {
      const Buffer bytes = Buffer(page_).first(std::min(kPageSize, size - offset));
      take_bytes(bytes.data(), bytes.size());
      require_room(file.contents.write(offset, bytes) == bytes.size());
    }
    file.contents.resize(size);
  }

  Map<uint64_t, std::shared_ptr<Node>> by_old_number_;
  std::array<uint8_t, kPageSize> page_{};
};

}  // namespace

void save_files() {
  Map<uint64_t, const Node*> histories;
  list_histories(root(), histories);
  const auto is_trimmed = [](const auto& file) { return file.second->contents.trimmed() != 0; };
  const bool is_plain = given_variables().empty() && std::ranges::none_of(histories, is_trimmed);
  put_number(is_plain ? 1 : kVersion);
  save_folder(root(), find_name(AT_FDCWD, "/proc/self/maps").node.get());
  put_number(next_id());
  put_number(served_port());
  save_loans();
  put_number(histories.size());
  for (const auto& [number, file] : histories) save_history(*file);
  for (const auto& [name, variable] : given_variables()) put_text(variable);
  put_text("");
  put_number(has_had_listener() ? 1 : 0);
  save_zone_numbers(root());
  put_number(0);
  for (const auto& [path, loan] : lent_paths()) {
    if (loan.is_from_start) put_text(path);
  }
  put_text("");
}

void load_files() {
  if (take_number() > kVersion)
    guest::die({"was linked with an older ccr than the program that it replaces"});
  Loader loader;
  loader.load_folder(root());
  uint64_t id = kIdAfterAnyOf050;
  const bool has_more = ccr_load(&id, sizeof id) != 0;  // a program of 0.5.0 gives only its files
  change_process_id(static_cast<int>(id));
  if (!has_more) return;
  served_port() = take_number();
  load_progress().must_listen = served_port() != 0;
  load_loans();
  uint64_t histories = 0;
  if (ccr_load(&histories, sizeof histories) == 0) return;  // likewise
  loader.load_histories(histories);
  for (String variable = take_text(); !variable.empty(); variable = take_text())
    given_variables()[variable.substr(0, variable.find('='))] = variable;
  uint64_t had_listener = 0;
  if (ccr_load(&had_listener, sizeof had_listener) == 0) return;  // nor does one of 0.6.0 give these
  load_progress().must_listen = had_listener != 0;
  for (uint64_t zone = take_number(); zone != 0; zone = take_number()) loader.mark_zone(zone);
  for (String path = take_text(); !path.empty(); path = take_text()) lent_paths()[path].is_from_start = true;
}

}  // namespace ccr::posix
