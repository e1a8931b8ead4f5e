// What one run of the load client does. Every thread reads it, and none changes it once the run begins.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace ccr::load {

struct Settings {
  std::vector<std::string> gateways{"127.0.0.1"};
  bool has_own_addresses = false;  // `gateways` then has one for each server
  bool seconds_by_server = false;  // each has second_histograms
  std::vector<uint16_t> ports;     // one for each server
  uint32_t sessions = 200;         // for each server
  uint32_t symbols = 1000;
  uint32_t seed = 1;
  std::string sender_prefix = "LOAD";
  std::string password{};  // of every session

  double rate = 25'000;      // requests a second, for each server
  uint32_t closed_loop = 0;  // requests kept in flight for each server; 0 is an open loop
  double warm_up_seconds = 2;
  double seconds = 10;
  double start_at_unix = 0;              // when the warm-up begins; 0 is once all have logged on
  std::vector<double> burst_at_seconds;  // rising, and counted from the end of the warm-up
  double burst_factor = 4;
  double burst_seconds = 0.2;

  uint32_t threads = 0;      // 0 chooses by the total rate
  std::optional<bool> spin;  // unless given, whenever the machine has cores to spare
  uint32_t poll_us = 200;
  double timeout_seconds = 20;
  bool reconnect = false;
  std::string json_path;
};

}  // namespace ccr::load
