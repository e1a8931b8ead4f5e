// The callbacks of a benchmark guest. A timer dirties memory at a set rate, and each line `N` from a client
// is answered with `N COUNT PAGES TIME`: COUNT numbers that connection's replies from 1, PAGES is the total
// written and never falls, and TIME is ccr_now_ns() at the send.
#include <ccr/guest.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/page.h"
#include "bench/writer/workload.h"

namespace ccr::writer {
namespace {

constexpr uint64_t kTickNs = 500'000;
constexpr double kMaxBacklogSeconds = 0.05;  // what a throttled guest makes up for afterwards
constexpr double kMaxTickSeconds = 0.002;    // of writes in one callback, so that replies wait little
constexpr size_t kMaxLineSize = 64;

struct Options {
  std::string kind{kinds().front().name};
  uint64_t rate = 300'000'000;
  uint64_t resident = 256 * kMiB;
  uint64_t request_size = 0;
  uint64_t seed = 1;
  bool awaits_client = false;
};

Options parse_options(int argc, char** argv) {
  Options options;
  std::vector<std::string> names;
  for (const Kind& kind : kinds()) names.emplace_back(kind.name);
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  CLI::App app("A guest that dirties memory at a set rate.");
  app.add_option("--kind", options.kind, "What to write")->check(CLI::IsMember(names));
  app.add_option("--rate", options.rate, "Bytes of pages to dirty each second")->transform(size);
  app.add_option("--resident", options.resident, "The state that the writes are spread over")
      ->transform(size)
      ->check(CLI::Range(uint64_t{kMiB}, uint64_t{128 * kGiB}));
  app.add_option("--request-size", options.request_size, "Bytes of pages to dirty for each request")
      ->transform(size);
  app.add_option("--seed", options.seed, "Draws the layout of the data, and its values");
  app.add_flag("--await-client", options.awaits_client, "Dirty nothing until the first request");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error));
  }
  return options;
}

class Server {
 public:
  explicit Server(const Options& options)
      : workload_(
            std::ranges::find(kinds(), options.kind, &Kind::name)->make(options.resident, options.seed)),
        pages_a_second_(static_cast<double>(options.rate) / kPageSize),
        pages_a_request_(static_cast<double>(options.request_size) / kPageSize),
        awaits_client_(options.awaits_client) {
    if (!awaits_client_) start_writing();
  }

  void tick() {
    const uint64_t now_ns = ccr_now_ns();
    const double elapsed_seconds = static_cast<double>(now_ns - std::exchange(last_tick_ns_, now_ns)) / 1e9;
    pages_owed_ =
        std::min(pages_owed_ + elapsed_seconds * pages_a_second_, kMaxBacklogSeconds * pages_a_second_);
    pages_owed_ -= write(std::min(pages_owed_, kMaxTickSeconds * pages_a_second_));
    ccr_set_timer(pages_owed_ > 0 ? 0 : kTickNs);
  }

  void receive(ccr_conn connection, std::string_view bytes) {
    if (std::exchange(awaits_client_, false)) start_writing();
    Client& client = clients_[connection];
    for (const char byte : bytes) {
      if (byte == '\n') {
        answer(connection, client);
      } else if (client.line.size() < kMaxLineSize) {
        client.line += byte;
      } else {
        return ccr_close(connection);
      }
    }
  }

  void forget(ccr_conn connection) { clients_.erase(connection); }

 private:
  struct Client {
    std::string line;
    uint64_t replies = 0;
  };

  void start_writing() {
    last_tick_ns_ = ccr_now_ns();
    if (pages_a_second_ != 0) ccr_set_timer(kTickNs);
  }

  // Returns the pages written, which may pass those wanted by one step.
  double write(double wanted) {
    double pages = 0;
    while (pages < wanted) pages += workload_->step();
    pages_written_ += pages;
    return pages;
  }

  void answer(ccr_conn connection, Client& client) {
    write(pages_a_request_);
    std::string reply = std::exchange(client.line, {});
    for (const uint64_t number : {++client.replies, static_cast<uint64_t>(pages_written_), ccr_now_ns()}) {
      reply.append(" ").append(std::to_string(number));
    }
    reply += '\n';
    ccr_send(connection, reply.data(), reply.size());
  }

  std::unique_ptr<Workload> workload_;
  double pages_a_second_;
  double pages_a_request_;
  bool awaits_client_;
  uint64_t last_tick_ns_ = 0;
  double pages_owed_ = 0;
  double pages_written_ = 0;
  std::map<ccr_conn, Client> clients_;
};

std::optional<Server> server;

}  // namespace
}  // namespace ccr::writer

using ccr::writer::server;

void ccr_on_start(int argc, char** argv) { server.emplace(ccr::writer::parse_options(argc, argv)); }
void ccr_on_timer() { server->tick(); }
void ccr_on_close(ccr_conn conn) { server->forget(conn); }
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  server->receive(conn, {static_cast<const char*>(data), size});
}
