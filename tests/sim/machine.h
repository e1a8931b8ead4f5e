// Simulated machines, and the event loops that run on them.
#pragma once

#include <optional>
#include <set>

#include "tests/sim/wire.h"

namespace ccr::sim {

// A host, a gateway or etcd.
class Machine {
 public:
  Machine(World& world, std::string name) : in(world), out(world), world_(world), name_(std::move(name)) {
    reset_clock();
  }

  const std::string& name() const { return name_; }
  Time clock() const;
  Duration until(Time reading) const;  // in true time
  void reset_clock();
  void bend_clock(Duration jump, int64_t percent);

  bool paused() const { return paused_; }
  void pause() { paused_ = true; }
  void resume();
  void on_resume(Action action) { backlog_.push_back(std::move(action)); }

  bool reaches(const Machine& other) const { return other.powered && !cut_off.contains(&other); }
  bool talks_to(const Machine& other) const { return reaches(other) && other.reaches(*this); }
  Duration distance_to(const Machine& other) const {
    return &other == this ? 0ns : distance + other.distance;
  }

  bool powered = true;
  bool running = true;                    // its daemon
  std::multiset<const Machine*> cut_off;  // what it sends there is lost
  std::multiset<const Machine*> refused;  // a firewall resets its links to there, and refuses its dials
  Duration lag{};                         // at most this is added to what it sends to others
  Duration distance{};                    // this is added to messages and pulses, each way
  Duration entry_time{};                  // a narrow link brings it queued entries this far apart
  std::optional<Duration> queue;          // pulses to it wait this long, and its links carry nothing
  Duration disk_time{};                   // is added to each sync of a witness or a stopgap log
  size_t largest_message = SIZE_MAX;      // a larger one that it sends blocks its link, as lost packets do
  Wire in;
  Wire out;

 private:
  World& world_;
  std::string name_;
  Time set_at_;
  Time set_to_;
  int64_t percent_ = 100;
  bool paused_ = false;
  std::vector<Action> backlog_;
};

// An event loop on a machine. The object outlives its death, so that late events can find it dead.
class Process {
 public:
  Process(World& world, Machine& machine) : world_(world), machine_(machine) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process() = default;

  Machine& machine() const { return machine_; }
  bool alive() const { return alive_; }
  // Runs the action as soon as the machine does, unless the process dies first. A step follows.
  void handle(const auto& action) {
    if (!alive_) return;
    if (machine_.paused()) return machine_.on_resume([this, action] { handle(action); });
    if (world_.now() < held_until_) return post(held_until_ - world_.now(), action);
    action();
    end_batch();
  }
  void post(Duration delay, auto action) {
    world_.after(delay, [this, action = std::move(action)] { handle(action); });
  }
  bool is_overdue(Duration by) const { return world_.now() - by > step_due_; }
  void hold(Duration time) { held_until_ = world_.now() + time; }  // this loop alone

 protected:
  virtual Time step(Time now) = 0;  // returns when the next is due, by the machine's clock
  void end() { alive_ = false; }
  Time now() const { return machine_.clock(); }

  World& world_;

 private:
  void end_batch();
  void set_alarm(Duration delay);
  void on_alarm();

  Machine& machine_;
  bool alive_ = true;
  Time held_until_{};
  Time due_ = Time::max();
  Time alarm_ = Time::max();
  Time step_due_ = Time::max();  // as the last step asked
};

}  // namespace ccr::sim
