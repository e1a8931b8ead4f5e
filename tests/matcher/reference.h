// A matcher too simple to be wrong: it keeps one list of orders, and searches all of it for everything.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <string>
#include <vector>

namespace ccr::testing {

class Reference {
 public:
  struct Order {
    size_t session = 0;
    std::string id;
    std::string account;
    std::string symbol;
    bool buys = false;
    int64_t price = 0;  // in whole units; 0 for a market order
    int64_t quantity = 0;
    char time_in_force = '0';
    int64_t filled = 0;
    bool canceled = false;

    int64_t leaves() const { return canceled ? 0 : quantity - filled; }
  };

  void enter(const Order& order);
  void cancel(const Order& request, const std::string& original_id);
  void replace(const Order& request, const std::string& original_id);
  void status(const Order& request);

  Order* find(size_t session, const std::string& id);

  // By session: some fields of each reply that is due.
  std::map<size_t, std::vector<std::string>> expected;

 private:
  bool is_live(size_t session, const std::string& id);
  Order* find_to_change(const Order& request, const std::string& original_id);
  Order& add_last(const Order& order);
  std::vector<Order*> matches(const Order& incoming);
  void execute(Order& order);
  void report(const Order& order, const std::string& fields);

  std::list<Order> orders_;                                           // oldest first
  std::map<std::pair<std::string, std::string>, int64_t> positions_;  // by account and symbol
};

}  // namespace ccr::testing
