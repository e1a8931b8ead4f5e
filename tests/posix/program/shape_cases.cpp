// The usual shapes of a server: how it reads, how it hands a request to a worker, and what that does before
// it answers. A request is one letter. It is acknowledged by a dot, and answered by its letter, unless that
// is an x, which aborts.
#include <immintrin.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>

#include <array>
#include <atomic>
#include <span>
#include <thread>
#include <vector>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

struct Request {
  int client;
  char letter;
};

struct Queue {
  std::array<Request, 64> requests;
  std::atomic<unsigned> in, out;
};

struct Shape {
  char reader, handover, work;  // the first letters of the test's words
} shape;
std::array<Queue, 8> queues;
volatile long loops;
volatile double steps = 1e6, result;

void put(Queue& queue, Request request) {
  queue.requests[queue.in % queue.requests.size()] = request;
  ++queue.in;
  if (shape.handover == 'w') queue.in.notify_one();
}

Request take(Queue& queue) {
  const unsigned out = queue.out;
  if (shape.handover == 'w') queue.in.wait(out);
  if (shape.handover == 'c') {
    while (queue.in == out) loops = loops + 1;
  }
  for (int tries = 0; queue.in == out; ++tries) {
    if (shape.handover == 'y') sched_yield();
    if (shape.handover == 'b' && tries > 2000) usleep(100);
    _mm_pause();
  }
  ++queue.out;
  return queue.requests[out % queue.requests.size()];
}

double integrate(double end) {
  double place = 1, speed = 0;
  // NOLINTNEXTLINE(bugprone-float-loop-counter, clang-analyzer-security.FloatLoopCounter): as the shape is
  for (double time = 0; time < end; time += 1) place += (speed -= place * 1e-6) * 1e-6;
  return place;
}

void answer(Request request) {
  if (shape.work == 's') usleep(5000);
  if (shape.work == 'y') sched_yield();
  if (shape.work == 'i') result = integrate(steps);
  if (request.letter == 'x') std::abort();
  write(request.client, &request.letter, 1);
}

void start_workers(size_t count) {
  for (size_t stage = count; stage-- > 0;) {  // so that each round passes one stage
    std::thread([stage, count] {
      for (;;) stage + 1 < count ? put(queues[stage + 1], take(queues[stage])) : answer(take(queues[stage]));
    }).detach();
  }
}

std::vector<Request> read_requests(std::vector<pollfd>& sockets) {
  if (shape.reader == 't') usleep(5000);
  poll(sockets.data(), sockets.size(), shape.reader == 'b' ? -1 : 0);
  std::vector<Request> requests;
  for (pollfd& one : std::span(sockets).subspan(1)) {
    if (char letter = 0; one.revents != 0 && read(one.fd, &letter, 1) == 1)
      requests.push_back({one.fd, letter});
  }
  if (sockets[0].revents != 0) sockets.push_back({accept(sockets[0].fd, nullptr, nullptr), POLLIN});
  return requests;
}

// For the server with a thread for each client.
CASE(answer_integrate_and_abort) {
  write(client(), ".", 1);
  result = integrate(10 * steps);
  std::abort();
}

CASE(shaped_server) {
  const std::string_view letters = argument(2);
  shape = {letters[0], letters[1], letters[2]};
  std::vector<pollfd> sockets{{socket(AF_INET, SOCK_STREAM, 0), POLLIN}};
  const sockaddr_in address{AF_INET, htons(7000)};
  if (bind(sockets[0].fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return;
  start_workers(shape.handover == 'n' ? 0 : shape.handover == 'e' ? queues.size() : 1);
  listen(sockets[0].fd, SOMAXCONN);
  for (;;) {
    for (const Request request : read_requests(sockets)) {
      write(request.client, ".", 1);
      shape.handover == 'n' ? answer(request) : put(queues[0], request);
    }
  }
}

}  // namespace
}  // namespace cases
