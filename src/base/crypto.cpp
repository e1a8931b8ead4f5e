#include "base/crypto.h"

#include <openssl/crypto.h>
#include <openssl/provider.h>

#include "base/error.h"

namespace ccr {

OSSL_LIB_CTX* crypto_library() {
  static OSSL_LIB_CTX* const library = [] {
    OSSL_LIB_CTX* const made = OSSL_LIB_CTX_new();
    CCR_CHECK(made != nullptr && OSSL_PROVIDER_load(made, "default") != nullptr);
    return made;
  }();
  return library;
}

}  // namespace ccr
