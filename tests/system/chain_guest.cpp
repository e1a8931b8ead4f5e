// A guest that cannot hide a rollback: each reply is a link in a chain that takes in the clock and a hash of
// memory read back, so running an input again gives another link. It also misbehaves on request.
//
//   request  ID RECALL COMMAND ARGUMENT
//   reply    ID NUMBER PREVIOUS LINK CLOCK RECALLED DAMAGED RESULT
//
// NUMBER counts replies on all connections. RECALLED is the link that reply number RECALL had, or 0 if there
// was none. DAMAGED counts the pages and blocks that were ever found to differ from their checksums.
#include <ccr/guest.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <deque>
#include <map>
#include <sstream>
#include <string>
#include <vector>

namespace {

using Word = uint64_t;
using Page = std::array<Word, 512>;

constexpr size_t kPages = 8192;
constexpr int kPagesPerStep = 6;
constexpr Word kTimerNs = 1'000'000;

struct Block {
  std::vector<Word> words;
  Word fill = 0;
};

std::vector<Page> pages(kPages);
std::array<Word, kPages> checksums;  // on other pages, so that a mix of two epochs shows
std::array<Block, 128> blocks;
std::deque<Word> links{0};
std::map<ccr_conn, std::string> unread;
Word damaged = 0;
Word random_state = 0;
Word noisy_pages = 0;  // rewritten at each tick
Word swept_pages = 0;  // the same, but in their order
Word sweep_at = 0;
std::vector<Block> heaped;
Word most_heaped = 0;
bool timer_crashes = false;

Word mix(Word hash, Word word) {
  hash = (hash ^ word) * 0x9e3779b97f4a7c15;
  return hash ^ hash >> 29;
}

Word draw() { return mix(mix(++random_state, 0), 0); }

Word hash_of(const Page& page) {
  Word hash = 1;
  for (const Word word : page) hash = mix(hash, word);
  return hash;
}

Word read_back(size_t index) {
  const Word hash = hash_of(pages[index]);
  if (hash != checksums[index]) ++damaged;
  return hash;
}

void store(Word& to, Word value) {
  if (draw() % 2 == 0) return ccr_store(&to, &value, sizeof value);
  to = value;
}

void rewrite(size_t index) {
  read_back(index);
  std::ranges::generate(pages[index], draw);
  checksums[index] = hash_of(pages[index]);
}

void read_back(const Block& block) {
  if (std::ranges::count(block.words, block.fill) != std::ssize(block.words)) ++damaged;
}

// Takes 64 KiB at each tick, and in the end frees so much at once that the runtime gives the pages back.
void heap_up() {
  if (heaped.size() < most_heaped) {
    const Word fill = draw();
    return heaped.push_back({std::vector<Word>(8192, fill), fill});
  }
  for (; !heaped.empty(); heaped.pop_back()) read_back(heaped.back());
}

void replace_a_block() {
  Block& block = blocks[draw() % blocks.size()];
  read_back(block);
  block.fill = draw();
  block.words = std::vector<Word>(draw() % (Word{1} << draw() % 14), block.fill);
}

// Returns a hash of what it read. One word changes and changes back, which no delta shows.
Word stir() {
  random_state += ccr_now_ns();
  Word& fleeting = pages[draw() % kPages][0];
  store(fleeting, ~fleeting);
  replace_a_block();
  store(fleeting, ~fleeting);

  Word seen = 0;
  for (int step = 0; step < kPagesPerStep; ++step) {
    const size_t index = draw() % kPages;
    seen = mix(seen, read_back(index));
    store(pages[index][draw() % Page().size()], draw());
    store(checksums[index], hash_of(pages[index]));
  }
  return seen;
}

// Fills the heap with random pages, and frees them again. Returns how many there were.
Word exhaust_heap(bool crashes) {
  std::vector<Page*> taken;
  taken.reserve(Word{1} << 18);
  while (auto* page = crashes ? new Page : new (std::nothrow) Page) {
    std::ranges::generate(*page, draw);
    taken.push_back(page);
  }
  for (const Page* page : taken) delete page;
  return taken.size();
}

std::string alphabets(Word size) {
  std::string text(size, '\0');
  for (size_t index = 0; index < size; ++index) text[index] = static_cast<char>('a' + index % 26);
  return text;
}

void spin(Word micros) {
  for (const Word end = ccr_now_ns() + micros * 1000; ccr_now_ns() < end;) {
  }
}

// Returns the reply's RESULT. "step" does nothing special.
std::string obey(const std::string& command, Word argument) {
  if (command == "flood") return alphabets(argument);
  if (command == "fill-heap") return std::to_string(exhaust_heap(false));
  if (command == "overrun-heap") exhaust_heap(true);
  if (command == "crash") std::abort();
  if (command == "crash-in-timer") timer_crashes = true;
  if (command == "noise") noisy_pages = argument;
  if (command == "sweep") swept_pages = argument;
  if (command == "heap-up") most_heaped = argument;
  if (command == "spin") spin(argument);
  while (command == "hang") ccr_now_ns();
  for (size_t index = 0; index < kPages && command == "audit"; ++index) read_back(index);
  for (size_t index = 0; index < kPages && command == "rewrite"; ++index) rewrite(index);
  return "-";
}

void answer(ccr_conn conn, const std::string& request) {
  std::string id;
  std::string command;
  Word recall = 0;
  Word argument = 0;
  std::istringstream(request) >> id >> recall >> command >> argument;
  const std::string result = obey(command, argument);
  const Word recalled = recall < links.size() ? links[recall] : 0;
  const Word previous = links.back();
  const Word clock = ccr_now_ns();
  links.push_back(mix(mix(previous, clock), stir()));

  std::string reply = id;
  for (const Word field : {links.size() - 1, previous, links.back(), clock, recalled, damaged}) {
    reply += " " + std::to_string(field);
  }
  reply += " ";
  ccr_send(conn, reply.data(), reply.size());
  ccr_send(conn, result.data(), result.size());
  ccr_send(conn, "\n", 1);
}

}  // namespace

void ccr_on_start(int, char**) {
  checksums.fill(hash_of(Page()));
  for (size_t index = 0; index < kPages; ++index) rewrite(index);
  ccr_set_timer(kTimerNs);
}

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  std::string& text = unread[conn];
  text.append(static_cast<const char*>(data), size);
  for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
    answer(conn, text.substr(0, end));
  }
}

void ccr_on_close(ccr_conn conn) { unread.erase(conn); }

void ccr_on_timer() {
  if (timer_crashes) std::abort();
  stir();
  heap_up();
  for (Word page = 0; page < noisy_pages; ++page) rewrite(draw() % kPages);
  for (Word page = 0; page < swept_pages; ++page) rewrite(sweep_at++ % kPages);
  ccr_set_timer(kTimerNs);
}
