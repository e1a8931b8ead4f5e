#include "directory/authorities.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <map>
#include <mutex>

namespace ccr::directory {
namespace {

struct Loaded {
  std::shared_ptr<X509_STORE> store;
  std::pair<std::filesystem::file_time_type, uintmax_t> stamp;  // of the file
};

std::shared_ptr<X509_STORE> load(const Path& file, const Path& folder) {
  std::shared_ptr<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  if (!store) return nullptr;
  const bool has_file = !file.empty() && X509_STORE_load_file(store.get(), file.c_str()) == 1;
  const bool has_folder = !folder.empty() && X509_STORE_load_path(store.get(), folder.c_str()) == 1;
  ERR_clear_error();
  X509_STORE_set_flags(store.get(),
                       X509_V_FLAG_TRUSTED_FIRST | X509_V_FLAG_PARTIAL_CHAIN);  // as libcurl does
  return has_file || has_folder ? store : nullptr;
}

}  // namespace

bool trust_authorities(SSL_CTX* context, const Path& file, const Path& folder) {
  static std::mutex mutex;
  static auto* const known = new std::map<Path, Loaded>;  // never freed, since OpenSSL may end first
  std::error_code error;
  const std::pair stamp(std::filesystem::last_write_time(file, error),
                        std::filesystem::file_size(file, error));
  const std::lock_guard lock(mutex);
  Loaded& loaded = (*known)[file];
  if (!loaded.store || loaded.stamp != stamp) {
    // One that is half written leaves the old ones in force.
    if (std::shared_ptr<X509_STORE> store = load(file, folder)) loaded = {std::move(store), stamp};
  }
  if (loaded.store) SSL_CTX_set1_cert_store(context, loaded.store.get());
  return loaded.store != nullptr;
}

}  // namespace ccr::directory
