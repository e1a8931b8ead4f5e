#include "guests/matcher/saved_state.h"

#include "guests/saved/stream.h"

namespace ccr::matcher {
namespace {

using saved::Reader;
using saved::Writer;

constexpr std::string_view kProgram = "ccr-matcher";
constexpr uint32_t kVersion = 1;
constexpr int64_t kDayMs = 86'400'000;
// A list is its items, each after a `true`, and then a `false`.
constexpr bool kMore = true;
constexpr bool kEnd = false;

template <typename Record>
Record& must(Record* record) {
  if (record == nullptr) throw std::bad_alloc();
  return *record;
}

Name take_name(Reader& in) { return Name(in.text(Name::kMaxBytes)); }
fix::Route take_route(Reader& in) { return fix::Route::of(in.text(fix::Route::kMaxBytes)); }

// Each item would miss the cache two or three times in a row. So a batch goes through each step together, and
// the first two prefetch for the next.
template <typename Item>
void load_list(Reader& in, auto take, auto approach, auto add) {
  std::array<Item, 32> batch{};
  for (size_t count = batch.size(); count == batch.size();) {
    for (count = 0; count < batch.size() && in.take<bool>(); ++count) take(batch[count]);
    std::for_each_n(batch.begin(), count, approach);
    std::for_each_n(batch.begin(), count, add);
  }
}

void session_fields(auto& stream, auto& session) {
  stream(session.in.next_sequence, session.in.last_ahead, session.in.received_ms, session.in.peer_time_ms,
         session.out.next_sequence, session.out.last_event, session.out.sent_ms, session.day);
}

void position_fields(auto& stream, auto& positions) {
  stream(positions.other_shares);
  for (size_t place = 0; place < Positions::kSymbols; ++place)
    stream(positions.symbols[place], positions.shares[place]);
}

void order_fields(auto& stream, auto& order) {
  auto& terms = order.terms;
  stream(terms.price, terms.quantity, terms.symbol, terms.side, terms.type, terms.time_in_force, order.filled,
         order.status, order.filled_value, order.id);
}

void connection_fields(auto& stream, auto& connection) {
  stream(connection.closing, connection.gone, connection.logged_out, connection.repeated_requests,
         connection.logout_ahead, connection.heartbeat_ms, connection.waited_ms);
}

void save_order(Writer& out, const Order& order) {
  out(kMore, order.session->name.view(), order.name.view());
  order_fields(out, order);
}

}  // namespace

// The friend of each class whose private state it carries.
struct SavedState {
  static void save(const Matcher& matcher) {
    Writer out(kProgram, kVersion);
    const History& history = matcher.history_;
    out(uint64_t{matcher.market_.books.symbols()}, uint64_t{history.capacity_}, history.end_);
    out.raw(history.ring_.get(), used_bytes(history));
    out(matcher.market_.last_id, matcher.timer_, matcher.next_tick_ms_, matcher.day_, matcher.next_reset_ms_);
    matcher.sessions_.for_each([&](const Session& session) {
      out(kMore, session.name.view());
      session_fields(out, session);
    });
    out(kEnd);
    save_accounts(out, matcher.market_.accounts);
    save_orders(out, matcher.market_);
    matcher.connections_.for_each([&](const Connection& connection) { save_connection(out, connection); });
    out(kEnd);
  }

  static void load(Matcher& matcher, const Options& options) {
    Reader in(kProgram, kVersion);
    History& history = matcher.history_;
    if (const auto symbols = in.take<uint64_t>(); symbols > matcher.market_.books.symbols())
      throw std::runtime_error("--symbols must be at least " + std::to_string(symbols));
    if (const auto capacity = in.take<uint64_t>(); capacity != history.capacity_) {
      if (options.history_is_given)
        throw std::runtime_error("--history must stay at " + std::to_string(capacity) + " bytes");
      std::destroy_at(&history);
      std::construct_at(&history, capacity);  // positions depend on it
    }
    in(history.end_);
    in.raw(history.ring_.get(), used_bytes(history));
    in(matcher.market_.last_id, matcher.timer_, matcher.next_tick_ms_, matcher.day_);
    // A reset that is due, and has not happened yet, stays due unless its time of day has changed.
    const auto reset_ms = in.take<int64_t>();
    if (reset_ms != INT64_MAX && (matcher.next_reset_ms_ - reset_ms) % kDayMs == 0)
      matcher.next_reset_ms_ = reset_ms;
    while (in.take<bool>()) session_fields(in, take_session(in, matcher));
    load_accounts(in, matcher.market_.accounts);
    load_orders(in, matcher);
    while (in.take<bool>()) load_connection(in, matcher);
  }

 private:
  static size_t used_bytes(const History& history) {
    return std::min<size_t>(history.end_ - 2 * history.capacity_, history.capacity_);
  }

  static Session& take_session(Reader& in, Matcher& matcher) {
    return must(matcher.sessions_.find_or_add(in.text(Name::kMaxBytes)));
  }

  // One that has not traded comes back with its orders.
  static void save_accounts(Writer& out, const Accounts& accounts) {
    out(uint64_t{accounts.size()});
    accounts.for_each([&](const Account& account) {
      if (!account.has_traded) return;
      out(kMore, account.name.view());
      position_fields(out, account.positions);
    });
    out(kEnd);
  }

  static void load_accounts(Reader& in, Accounts& accounts) {
    accounts.reserve_index(in.take<uint64_t>());
    while (in.take<bool>()) {
      Account& account = must(accounts.find_or_add(in.text(Name::kMaxBytes)));
      account.has_traded = true;
      position_fields(in, account.positions);
    }
  }

  // The resting ones in the order of their queues, and then those that are done, oldest first.
  static void save_orders(Writer& out, const Market& market) {
    out(uint64_t{market.orders.index_.size()});
    for (const Books::Book* book : market.books.books_) {
      if (book == nullptr) continue;
      save_levels(out, book->buys.root);
      save_levels(out, book->sells.root);
    }
    out(kEnd);
    const Order* order = market.orders.done_.oldest;
    for (size_t left = market.orders.done_.size; left > 0; --left) {
      const Order* next = left > 1 ? static_cast<const Order*>(order->next) : order;
      prefetch_lines(*next);
      if (order->indexed) save_order(out, *order);
      order = next;
    }
    out(kEnd);
  }

  // NOLINTNEXTLINE(misc-no-recursion): a treap's depth is logarithmic
  static void save_levels(Writer& out, const Level* level) {
    for (; level != nullptr; level = level->worse) {
      save_levels(out, level->better);
      for (const QueueLink* link = level->next; link != level; link = link->next) {
        const Order& order = *static_cast<const Order*>(link);
        save_order(out, order);
        out(order.account != nullptr ? order.account->name.view() : "",
            order.routed ? order.route->fields() : "");
      }
    }
  }

  static void take_order(Reader& in, Matcher& matcher, Order& order) {
    order.session = &take_session(in, matcher);
    order.name = take_name(in);
    order_fields(in, order);
    matcher.market_.orders.prefetch(*order.session, order.name.view(), Prefetch::kBucket);
  }

  static void load_orders(Reader& in, Matcher& matcher) {
    matcher.market_.orders.reserve_index(in.take<uint64_t>());
    load_resting_orders(in, matcher);
    load_done_orders(in, matcher);
  }

  static void load_resting_orders(Reader& in, Matcher& matcher) {
    struct Resting {
      Order was;
      Name account;
      fix::Route route;
    };
    Market& market = matcher.market_;
    const auto take = [&](Resting& item) {
      take_order(in, matcher, item.was);
      item.account = take_name(in);
      item.route = take_route(in);
      market.accounts.prefetch(item.account.view(), Prefetch::kBucket);
    };
    const auto approach = [&](const Resting& item) {
      market.accounts.prefetch(item.account.view(), Prefetch::kRecord);
    };
    load_list<Resting>(in, take, approach, [&](const Resting& item) {
      const auto& [was, account, route] = item;
      Order& order =
          must(market.open(*was.session, was.name.view(), account.view(), was.terms, was.id, &route));
      order.filled = was.filled;
      order.filled_value = was.filled_value;
      order.status = was.status;
      if (!market.books.reserve(order.terms.symbol)) throw std::bad_alloc();
      market.books.add(order);
    });
  }

  // While the queue's size reads 0, no order gives its slot to a later one.
  static void load_done_orders(Reader& in, Matcher& matcher) {
    OrderTable& orders = matcher.market_.orders;
    OrderTable::DoneQueue done;
    const auto take = [&](Order& order) { take_order(in, matcher, order); };
    load_list<Order>(
        in, take, [](const Order&) {},
        [&](const Order& was) {
          Order& order = must(orders.add(was));
          if (done.size++ == 0) done.oldest = &order;
          if (done.newest != nullptr) done.newest->next = &order;
          done.newest = &order;
        });
    orders.done_ = done;
  }

  static void mark_fields(auto& stream, auto& mark) {
    stream(mark.position, mark.highest_sequence, mark.count);
  }

  static void resend_fields(auto& stream, auto& resend) {
    stream(resend.next, resend.first_, resend.last_, resend.last_lost_);
    mark_fields(stream, resend.cursor_);
  }

  static void save_connection(Writer& out, const Connection& connection) {
    out(kMore, connection.id, connection.route.fields(),
        std::string_view(connection.partial.data(), connection.partial_bytes));
    connection_fields(out, connection);
    const Session* session = connection.session;
    out(session != nullptr);
    if (session != nullptr) out(session->name.view(), session->connection == &connection);
    out(connection.arrears != nullptr);
    if (connection.arrears != nullptr) save_arrears(out, *connection.arrears);
  }

  static void load_connection(Reader& in, Matcher& matcher) {
    Connection& connection = must(matcher.add_connection(in.take<ccr_conn>()));
    connection.route = take_route(in);
    auto& partial = connection.partial;
    connection.partial_bytes = in.text(partial.size()).copy(partial.data(), partial.size());
    connection_fields(in, connection);
    if (in.take<bool>()) {
      connection.session = &take_session(in, matcher);
      if (in.take<bool>()) connection.session->connection = &connection;
    }
    if (!in.take<bool>()) return;
    if (!matcher.arrears_.join(connection)) throw std::bad_alloc();
    load_arrears(in, *connection.arrears);
  }

  static void save_arrears(Writer& out, const Arrears& arrears) {
    out(arrears.output, uint64_t{arrears.input.size()});
    for (const std::string& piece : arrears.input) out(piece);
    out(arrears.resend.has_value());
    if (!arrears.resend) return;
    resend_fields(out, *arrears.resend);
    out(uint64_t{arrears.resend->marks_.size()});
    for (const Resend::Mark& mark : arrears.resend->marks_) mark_fields(out, mark);
  }

  static void load_arrears(Reader& in, Arrears& arrears) {
    in(arrears.output);
    for (auto left = in.take<uint64_t>(); left > 0; --left)
      arrears.input_bytes += arrears.input.emplace_back(in.take<std::string>()).size();
    if (!in.take<bool>()) return;
    Resend& resend = arrears.resend.emplace(0, 0, 0, 1);
    resend_fields(in, resend);
    resend.marks_.resize(in.take<uint64_t>());
    for (Resend::Mark& mark : resend.marks_) mark_fields(in, mark);
  }
};

void save_state(const Matcher& matcher) { SavedState::save(matcher); }
void load_state(Matcher& matcher, const Options& options) { SavedState::load(matcher, options); }

}  // namespace ccr::matcher
