// How to reach etcd.
#pragma once

#include <string>
#include <vector>

#include "base/file.h"

namespace ccr::directory {

struct Config {
  std::vector<std::string> endpoints;  // http://HOST:PORT or https://HOST:PORT; a bare HOST:PORT is http
  Path ca_file;                        // empty: the system's authorities
  Path cert_file;                      // a client certificate, if etcd asks for one
  Path key_file;
};

// With each endpoint once, in its full form. Fails if it could never work, and reads no file.
Result<Config> normalize(Config config);

}  // namespace ccr::directory
