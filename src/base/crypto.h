// OpenSSL's algorithms for what ccr's formats fix, whatever this machine's openssl.cnf says. Any thread may
// call.
#pragma once

#include <openssl/types.h>

namespace ccr {

OSSL_LIB_CTX* crypto_library();  // it has the default provider, and lasts as long as the process

}  // namespace ccr
