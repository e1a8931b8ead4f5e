// A primary with no replicas, behind real links and on a thread of its own. Its guest echoes, except:
// "flood N" sends N MiB, and "bye N" sends N MiB and then closes. In input that is all "?", each byte gets
// a large answer. While it is scripted, it only notes its input, and the test makes its output.
#pragma once

#include <future>
#include <map>
#include <set>
#include <vector>

#include "gateway/workload.h"
#include "tests/net/support.h"

namespace ccr::gateway::test {

using namespace net::test;

class ToyPrimary {
 public:
  static constexpr size_t kAnswerBytes = 4 * kKiB;

  ToyPrimary(const net::Security& security, protocol::Term term) : security_(security), term_(term) {
    const auto on_hello = [this](const nlohmann::json& hello, net::Incoming incoming) {
      loop_.mailbox().post([this, hello, incoming = std::move(incoming)]() mutable {
        peers_.accept(peers::Greeting::from_json(hello), std::move(incoming));
      });
    };
    server_ = net::Server::start({"127.0.0.1", 0}, security, on_hello).value();
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) loop_.run_once(Clock::now() + 5ms);
    });
  }

  protocol::Member member() const {
    return {term_, protocol::Role::kPrimary, "toy", server_->address().text()};
  }

  void set_record(const protocol::Record& record) {
    change([&](State&) {
      record_ = record;
      if (gateway_ != 0) send(protocol::Roster{record_});
    });
  }

  struct State {
    uint64_t input_taken = 0;
    uint64_t output_sent = 0;
    std::set<ConnectionId> open;
    bool scripted = false;
    std::map<ConnectionId, std::string> heard;  // while it is: data, and other events as <KIND NUMBER>
    bool holding = false;                       // takes no input
    bool retiring = false;                      // refuses the next input, and forgets that gateway
  };
  State state() {
    State copy;
    change([&](State& state) { copy = state; });
    return copy;
  }
  void say(const Event& event) {
    change([&](State&) { emit(event); });
  }
  void say(const Bytes& events) {
    change([&](State&) { release(Blob::copy_of(events)); });
  }
  void tell_tick(Duration period) {
    change([&](State&) { send(protocol::Cadence{0, static_cast<uint64_t>(period / 1ns)}); });
  }
  void change(const std::function<void(State&)>& function) {
    std::packaged_task<void()> task([&] { function(state_); });
    const std::future<void> done = task.get_future();
    loop_.mailbox().post(std::move(task));
    done.wait();
  }

 private:
  void on_message(protocol::PeerId from, const protocol::Message& message) {
    gateway_ = from;
    if (const auto* hello = std::get_if<protocol::Hello>(&message)) return welcome(hello->output_received);
    if (!std::holds_alternative<protocol::Input>(message)) return;
    if (state_.retiring) {
      state_ = {};
      outputs_.clear();
      send(protocol::Refusal{term_, protocol::Refusal::Cause::kRetired, "retired"});
      return peers_.disconnect(from);
    }
    const auto& input = std::get<protocol::Input>(message);
    if (!state_.holding && input.offset == state_.input_taken) {
      ByteView events = input.events.view();
      while (const std::optional<Event> event = take_event(events)) run_guest(*event);
      state_.input_taken += input.events.size();
    }
    release({});
  }

  // A gateway that has heard nothing for a while greets again, and ignores output until it is welcomed.
  void welcome(uint64_t output_received) {
    send(protocol::Roster{record_});
    send(protocol::Welcome{term_, state_.input_taken});
    for (const protocol::Output& output : outputs_) {
      if (output.offset >= output_received) send(output);
    }
  }

  void note(const Event& event) {
    constexpr std::array kNames{"", "open", "", "close", "", "", "", "shut", "credit", "broken"};
    const uint32_t number =
        event.kind == EventKind::kOpen ? Arrival::read(event.data).mapping.inner : number_in(event.data);
    state_.heard[event.connection] +=
        event.kind == EventKind::kData
            ? as_text(event.data)
            : fmt::format("<{} {}>", kNames.at(static_cast<size_t>(event.kind)), number);
  }

  void run_guest(const Event& event) {
    if (state_.scripted) return note(event);
    if (event.kind == EventKind::kOpen) state_.open.insert(event.connection);
    if (!state_.open.contains(event.connection)) return;
    const std::string_view text = as_text(event.data);
    const bool bye = text.starts_with("bye ");
    if (bye || text.starts_with("flood ")) {
      const Bytes chunk(kMaxEventData, 'x');
      const size_t size = std::stoul(std::string(text.substr(text.find(' ')))) * kMiB;
      for (size_t sent = 0; sent < size; sent += chunk.size())
        emit({EventKind::kData, event.connection, chunk});
    } else if (!text.empty() && text.find_first_not_of('?') == std::string_view::npos) {
      const Bytes answer(kAnswerBytes, 'x');
      for (size_t count = 0; count < text.size(); ++count) emit({EventKind::kData, event.connection, answer});
    } else if (event.kind == EventKind::kData) {
      emit(event);
    }
    if (bye || event.kind == EventKind::kClose) {
      state_.open.erase(event.connection);
      emit({EventKind::kClose, event.connection, {}});
    }
  }

  void emit(const Event& event) {
    Bytes bytes;
    append_event(bytes, event);
    release(Blob(std::move(bytes)));
  }
  void release(const Blob& events) {
    outputs_.push_back({term_, state_.output_sent, state_.input_taken, 0, events});
    send(outputs_.back());
    state_.output_sent += events.size();
  }
  void send(const protocol::Message& message) { peers_.send(gateway_, protocol::Lane::kGateway, message); }

  const net::Security security_;
  const protocol::Term term_;
  protocol::Record record_;
  State state_;
  std::vector<protocol::Output> outputs_;  // all that this term has released
  protocol::PeerId gateway_ = 0;
  net::Loop loop_;
  peers::Peers peers_{
      loop_,
      security_,
      term_,
      {.on_message = [this](protocol::PeerId from, protocol::Lane, const protocol::Message& message,
                            size_t) { on_message(from, message); },
       .on_lost = [](protocol::PeerId, protocol::Lane, protocol::Loss) {}}};
  std::unique_ptr<net::Server> server_;
  std::jthread thread_;
};

inline Surroundings without_etcd(const net::Security& security) {
  return {.security = security, .recheck_etcd = [] {}, .descriptor_limit = INT_MAX};
}

inline void send_all(const Fd& socket, ByteView bytes) {
  ASSERT_EQ(::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
}

inline std::string receive(const Fd& socket, size_t size) {
  std::string text(size, 0);
  text.resize(std::max<ssize_t>(0, ::recv(socket.get(), text.data(), size, MSG_WAITALL)));
  return text;
}

inline bool echoes(const Fd& socket) {
  send_all(socket, as_bytes("ping"));
  return receive(socket, 4) == "ping";
}

template <typename Condition>
void wait_until(Condition done) {
  net::Loop idle;
  run_until(idle, done);
}

}  // namespace ccr::gateway::test
