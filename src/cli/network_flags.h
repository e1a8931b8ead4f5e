// The flags that say how a workload is reached, what it may reach, and what it survives.
#pragma once

#include "cli/flags.h"
#include "protocol/record/record.h"

namespace ccr::cli {

void declare_port_flag(CLI::App& app, protocol::Spec& spec);
void declare_publish_flag(CLI::App& app, std::vector<std::string>& publications);
void declare_connect_flag(CLI::App& app, std::vector<std::string>& destinations);
CLI::Option* declare_survive_flag(CLI::App& app, protocol::Spec& spec);

std::string describe_ports(const protocol::Spec& spec);  // "port 9000", or "ports 80, 443"

}  // namespace ccr::cli
