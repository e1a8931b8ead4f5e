// How a holder of the read-only secret has a host look at the cluster for it. It needs no etcd.
#pragma once

#include <stop_token>

#include "net/blocking_link.h"

namespace ccr::control {

using Answerer = std::function<Result<nlohmann::json>(const nlohmann::json& query)>;

// Each blocks, and any thread may call. An error's code is 0 if the host has answered with it.
Result<nlohmann::json> send_query(const net::Security& security, const net::Address& host,
                                  const nlohmann::json& query, const std::stop_token& stop);
Result<> answer_query(net::BlockingLink& link, const Answerer& answerer);

}  // namespace ccr::control
