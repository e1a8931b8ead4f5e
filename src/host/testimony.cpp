#include "host/testimony.h"

#include <pthread.h>

#include <set>

#include "base/stop.h"
#include "base/thread.h"
#include "control/client.h"

namespace ccr::host {
namespace {

using protocol::Lookup;
using witness::Note;

constexpr size_t kEtcdThreads = 8;  // so that a thousand notes are in etcd long before a restore begins
constexpr Duration kRoundInterval = 500ms;
constexpr Duration kTellAgainAfter = 1s;
constexpr Duration kReviewAfter = 10min;  // etcd may have lost its floor, or the note may be of no more use

// What etcd holds once its floor covers the note.
Result<Lookup> enter_in_floor(directory::Directory& directory, const Note& note) {
  const protocol::Released& released = note.released;
  Lookup lookup = CCR_TRY(directory.lookup(note.name, note.workload));
  const bool is_lower = lookup.record.generation == released.generation && lookup.floor < released.progress;
  if (lookup.state == Lookup::State::kFound ? !is_lower : lookup.state == Lookup::State::kDeleted)
    return lookup;
  CCR_TRY(directory.raise_floor(note.workload, released.generation, released.progress));
  return directory.lookup(note.name, note.workload);
}

// A failure ends the round, and leaves the other notes without an answer.
std::vector<std::optional<Lookup>> enter_all(Services& services, const std::vector<Note>& notes) {
  std::vector<std::optional<Lookup>> lookups(notes.size());
  std::atomic<size_t> taken = 0;
  const auto enter_some = [&] {
    for (size_t next = taken++; next < notes.size(); next = taken++) {
      Result<Lookup> lookup = enter_in_floor(services.directory, notes[next]);
      if (!lookup || services.workers.stop_token().stop_requested()) return;
      lookups[next] = std::move(*lookup);
    }
  };
  if (!start_threads(std::min(kEtcdThreads, notes.size()), enter_some)) enter_some();
  return lookups;
}

bool is_outdated(const Note& note, const Lookup& lookup) {
  if (lookup.state != Lookup::State::kFound) return lookup.state == Lookup::State::kDeleted;
  const protocol::Record& record = lookup.record;
  if (record.generation != note.released.generation) return record.generation > note.released.generation;
  return record.term == note.released.term && lookup.floor > note.released.progress;
}

// Any primary that has yet to swap the record will read the floor.
bool may_have_missed_it(const Note& note, const Lookup& lookup) {
  const protocol::Record& record = lookup.record;
  return lookup.state == Lookup::State::kFound && record.generation == note.released.generation &&
         record.term > note.released.term && record.primary.id != 0 && record.halted.empty();
}

// `silent` has the hosts that did not answer in this round.
bool tell_primary(Services& services, const Note& note, const protocol::Member& primary,
                  std::set<std::string>& silent) {
  if (silent.contains(primary.address)) return false;
  const Result<> told = control::Client(services.security, primary.address, services.workers.stop_token())
                            .testify(note.workload, note.released, services.options.name);
  if (!told && told.error().code == EHOSTUNREACH) silent.insert(primary.address);
  return told.has_value();
}

void pass_on(Services& services, const std::function<void()>& on_offered) {
  copy::Notebook& notebook = services.notebook;
  const std::vector<Note> notes = notebook.due_orphans(Clock::now());
  const std::vector<std::optional<Lookup>> lookups = enter_all(services, notes);
  on_offered();
  std::set<std::string> silent;
  for (size_t index = 0; index < notes.size(); ++index) {
    const Note& note = notes[index];
    const std::optional<Lookup>& lookup = lookups[index];
    if (!lookup) continue;
    const bool must_tell = may_have_missed_it(note, *lookup);
    if (must_tell ? tell_primary(services, note, lookup->record.primary, silent)
                  : is_outdated(note, *lookup)) {
      notebook.erase(note);
    } else {
      notebook.postpone(note, Clock::now() + (must_tell ? kTellAgainAfter : kReviewAfter));
    }
  }
}

}  // namespace

std::future<void> start_notes(Services& services) {
  services.notebook.load();
  services.workers.start([&services] { services.notebook.run(services.workers.stop_token()); });
  std::promise<void> offered;
  std::future<void> future = offered.get_future();
  services.workers.start([&services, offered = std::move(offered)]() mutable {
    ::pthread_setname_np(::pthread_self(), "testimony");
    pass_on(services, [&] { offered.set_value(); });
    while (sleep_unless_stopped(kRoundInterval, services.workers.stop_token())) pass_on(services, [] {});
  });
  return future;
}

}  // namespace ccr::host
