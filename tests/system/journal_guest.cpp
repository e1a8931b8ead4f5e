// An instrumented guest that keeps each reply, so that its epochs are logs of lines and its replies are
// quotes. Its client can tell every byte of every reply.
//
//   request  COMMAND ARGUMENT TEXT
//   reply    NUMBER RESULT TEXT
//
// NUMBER counts replies on all connections. The commands add to cells in ways that the runtime tracks
// differently, and "audit" gives by how much the cells differ from their total.
#include <ccr/guest.h>

#include <cstdlib>
#include <deque>
#include <map>
#include <sstream>
#include <string>
#include <vector>

namespace {

using Word = uint64_t;

constexpr size_t kCellsPerLine = 8;
constexpr size_t kCellsPerPage = 512;
constexpr size_t kCells = 10'240 * kCellsPerPage;  // more pages than an epoch that can be undone has

struct State {
  std::vector<Word> cells = std::vector<Word>(kCells);
  Word total = 0;
  Word random = 0;
  std::deque<std::string> replies;
  std::map<ccr_conn, std::string> unread;
};

State* state = nullptr;

Word draw() {
  const Word word = ++state->random * 0x9e3779b97f4a7c15;
  return (word ^ word >> 29) * 0xbf58476d1ce4e5b9 >> 11;
}

Word weight_of(size_t index) { return 2 * index + 1; }

void add(size_t index) {
  const Word amount = draw();
  state->cells[index % kCells] += amount;
  state->total += amount * weight_of(index % kCells);
}

// No pass sees this store, so it faults.
void add_unseen(size_t index) {
  asm volatile("incq (%0)" : : "r"(&state->cells[index]) : "memory", "cc");
  state->total += weight_of(index);
}

Word audit() {
  Word rest = state->total;
  for (size_t index = 0; index < kCells; ++index) rest -= state->cells[index] * weight_of(index);
  return rest;
}

std::string obey(const std::string& command, Word count) {
  if (command == "audit") return std::to_string(audit());
  if (command == "recall") return state->replies.at(count);
  const size_t start = draw() % kCells;
  for (size_t step = 0; step < count; ++step) {
    if (command == "scatter" || command == "crash") add(draw());
    if (command == "sweep") add(start + step * kCellsPerLine);
    if (command == "pages") add(start + step * kCellsPerPage);
    if (command == "collide" || command == "crash") add(start + step % 3 * 16 * kCellsPerPage);
    if (command == "fault") add(start + step);
  }
  if (command == "fault" || (command == "crash" && count % 2 == 0)) add_unseen(start);
  if (command == "crash") std::abort();
  return "-";
}

void answer(ccr_conn conn, const std::string& request) {
  std::string command;
  std::string text;
  Word count = 0;
  std::istringstream(request) >> command >> count >> text;
  state->random += ccr_now_ns();
  const std::string result = obey(command, count);
  const std::string reply = std::to_string(state->replies.size()) + " " + result + " " + text + "\n";
  state->replies.push_back(text);
  ccr_send(conn, reply.data(), reply.size());
}

}  // namespace

void ccr_on_start(int, char**) { state = new State; }

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  std::string& text = state->unread[conn];
  text.append(static_cast<const char*>(data), size);
  for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1))
    answer(conn, text.substr(0, end));
}

void ccr_on_close(ccr_conn conn) { state->unread.erase(conn); }

// An upgrade must keep the heap.
void ccr_on_save() { std::abort(); }
void ccr_on_load(int, char**) { std::abort(); }

void ccr_on_save_roots() {
  const auto root = reinterpret_cast<uintptr_t>(state);
  ccr_save(&root, sizeof root);
}

void ccr_on_load_roots(int, char**) {
  uintptr_t root = 0;
  ccr_load(&root, sizeof root);
  state = reinterpret_cast<State*>(root);
}
