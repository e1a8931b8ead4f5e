#include "copy/client_device.h"

#include <spdlog/spdlog.h>

namespace ccr::copy {
namespace {

constexpr Duration kSetUpInterval = 1s;  // a network manager may have removed the rule

}  // namespace

ClientDevice::~ClientDevice() {
  if (seen_) std::ignore = edge::remove_leftovers(*seen_);
}

Result<> ClientDevice::open(const std::string& name) {
  const edge::Device device = CCR_TRY(edge::Device::find(name));
  name_ = name;
  support_ = edge::check_support().and_then(edge::FrameSockets::open).map([this](auto opened) {
    frames_ = std::move(opened);
  });
  for (lowest_port_ = 1; !edge::check_ports({lowest_port_});) ++lowest_port_;
  look(Clock::now());
  if (seen()) CCR_TRY(edge::remove_leftovers(device));
  if (!problem().empty()) spdlog::error("it can serve no address: {}", problem());
  return {};
}

void ClientDevice::look(Time now) {
  Result<edge::Device> device = support_.and_then([this] { return edge::Device::find(name_); });
  if (device && now >= next_set_up_) {
    device = edge::set_up(*device).map([&] { return *device; });
    if (device) next_set_up_ = now + kSetUpInterval;
    // Each stays for one interval, in which a successor recalls its segments (T7).
    if (device) leftovers_ = edge::remove_leftovers(*device, &leftovers_).value_or(edge::Leftovers());
  }
  const std::lock_guard lock(mutex_);
  seen_ = std::move(device);
}

Result<edge::Device> ClientDevice::seen() const {
  const std::lock_guard lock(mutex_);
  return seen_;
}

std::string ClientDevice::problem() const {
  if (name_.empty()) return "";
  const Result<> usable = seen().and_then(&edge::Device::is_usable);
  return usable ? "" : usable.error().message;
}

std::vector<std::string> ClientDevice::subnets() const {
  std::vector<std::string> texts;
  for (const protocol::tcp::Subnet& own : seen().value_or(edge::Device()).addresses)
    texts.push_back(own.text());
  return texts;
}

Result<edge::Device> ClientDevice::find_for(const protocol::tcp::Subnet& address) const {
  edge::Device device = CCR_TRY(seen());
  CCR_TRY(device.can_serve(address));
  return device;
}

Result<> ClientDevice::check_unused(const protocol::tcp::Subnet& address) const {
  const edge::Device device = CCR_TRY(find_for(address));
  const std::optional<std::string> holder = CCR_TRY(edge::find_holder(device, address.ip));
  return holder ? fail("{} is in use, by the machine with the MAC {}", address.ip.text(), *holder)
                : Result<>();
}

}  // namespace ccr::copy
