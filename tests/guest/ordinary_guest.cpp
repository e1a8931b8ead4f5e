// A deterministic guest that keeps state in every ordinary way. Each input advances all of it, and is
// answered with a description of it.
#include <ccr/guest.h>
#include <sqlite3.h>
#include <sys/auxv.h>

#include <cfenv>
#include <cmath>
#include <cstring>
#include <ctime>
#include <functional>
#include <iostream>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <regex>
#include <sstream>
#include <unordered_map>

namespace {

struct Shape {
  virtual ~Shape() = default;
  virtual int corners() const = 0;
};
struct alignas(256) Square : Shape {
  int corners() const override { return reinterpret_cast<uintptr_t>(this) % 256 == 0 ? 4 : -1; }
};

int constructed = std::puts("constructed");
int step = 0;
char** saved_argv;
std::map<int, std::string> ordered = {{-1, "from a constructor"}};
std::unordered_map<std::string, std::list<int>> hashed;
std::vector<std::shared_ptr<Shape>> shapes;
std::function<int()> counter = [count = 0]() mutable { return ++count; };
std::exception_ptr last_error;
std::ostringstream diary;
std::recursive_mutex mutex;
thread_local int local_number = 7;
thread_local std::string local_text = "local";
char words[] = "one two three four five six seven eight nine ten eleven twelve";
uint64_t first_random_bytes;
sqlite3* database;

void describe_containers(std::ostream& out) {
  ordered[step] = std::string(step * 100, 'x');
  hashed["key" + std::to_string(step % 3)].push_back(step);
  shapes.push_back(std::make_shared<Square>());
  out << ordered.begin()->second << ordered.size() << ' ' << hashed["key0"].size() << ' '
      << shapes.front()->corners() << ' ' << counter() << ' ';
}

void describe_exceptions(std::ostream& out) {
  try {
    if (last_error) std::rethrow_exception(last_error);
  } catch (const std::out_of_range& error) {
    out << error.what() << ' ';
  }
  try {
    throw std::out_of_range("error " + std::to_string(step));
  } catch (...) {
    last_error = std::current_exception();
  }
}

void describe_libc(std::ostream& out) {
  static const std::regex pattern("[0-9]+");
  static std::once_flag once;
  std::call_once(once, [] { diary << std::hex; });
  diary << step * 11 << ',';
  local_text += '!';
  const time_t day = step * 86400L;
  const volatile double third = 1.0 / (3.0 + step);
  const std::lock_guard lock(mutex);
  out << diary.str() << ' ' << std::rand() << ' ' << drand48() << ' ' << std::strtok(nullptr, " ") << ' '
      << ++local_number << local_text << ' ' << saved_argv[1] << ' ' << std::getenv("SET_AT_START") << ' '
      << std::localtime(&day)->tm_mday << ' ' << std::regex_replace("a1b22", pattern, "#") << ' '
      << std::hexfloat << third << ' ' << std::exp(third) << ' '
      << (std::memcmp(&first_random_bytes, reinterpret_cast<void*>(getauxval(AT_RANDOM)), 8) == 0) << ' ';
}

void describe_database(std::ostream& out) {
  const auto print = [](void* stream, int, char** values, char**) {
    *static_cast<std::ostream*>(stream) << "rows " << values[0] << " bytes " << values[1];
    return 0;
  };
  sqlite3_exec(database, "insert into t select randomblob(3000); select count(*), sum(length(v)) from t",
               print, &out, nullptr);
}

}  // namespace

void ccr_on_start(int /*argc*/, char** argv) {
  saved_argv = argv;
  std::srand(42);
  std::strtok(words, " ");
  std::fesetround(FE_UPWARD);
  setenv("SET_AT_START", "yes", 1);
  std::memcpy(&first_random_bytes, reinterpret_cast<void*>(getauxval(AT_RANDOM)), 8);
  mutex.lock();
  sqlite3_open(":memory:", &database);
  sqlite3_exec(database, "create table t(v blob)", nullptr, nullptr, nullptr);
}

void ccr_on_data(ccr_conn conn, const void* /*data*/, size_t /*size*/) {
  std::cout << "step " << ++step << '\n';
  std::ostringstream out;
  describe_containers(out);
  describe_exceptions(out);
  describe_libc(out);
  describe_database(out);
  ccr_send(conn, out.str().data(), out.str().size());
}
