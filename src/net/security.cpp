#include "net/security.h"

#include <openssl/evp.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <optional>

#include "base/stop.h"
#include "base/wire.h"
#include "net/cipher.h"

namespace ccr::net {
namespace {

constexpr size_t kMinSecretSize = 16;
constexpr size_t kMaxSecretSize = kMiB;
constexpr const char* kCipherName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<uint8_t, 2> kCipherId = {0x13, 0x01};
constexpr std::string_view kRecordsOffer = "\5ccr/5";  // a list of one protocol, with its length
constexpr std::string_view kRecordsProtocol = kRecordsOffer.substr(1);

using Digest = std::array<uint8_t, 32>;

struct Key {
  Digest identity;  // sent in the clear, so that the acceptor knows which of its secrets is meant
  Digest secret;
  Digest signer;
};

Digest derive(ByteView secret, std::string_view label) {
  Digest digest;
  CCR_CHECK(EVP_Q_mac(link_library(), "HMAC", nullptr, "SHA256", nullptr, secret.data(), secret.size(),
                      as_bytes(label).data(), label.size(), digest.data(), digest.size(),
                      nullptr) != nullptr);
  return digest;
}

Result<Key> read_key(const Path& file, Access access) {
  Bytes secret = CCR_TRY(read_file(file, kMaxSecretSize));
  if (secret.size() < kMinSecretSize) {
    return fail("the secret file {} is too short: it has {} bytes, and needs at least {} random ones",
                file.string(), secret.size(), kMinSecretSize);
  }
  const std::string kind = access == Access::kFull ? "ccr" : "ccr read-only";
  const Key key{derive(secret, kind + " link identity"), derive(secret, kind + " link key"),
                derive(secret, kind + " datagram key")};
  OPENSSL_cleanse(secret.data(), secret.size());
  return key;
}

// Of a symbolic link, and of what it leads to.
using Owners = std::array<uid_t, 2>;

Result<Owners> owners_of(const Path& file) {
  struct stat link{};
  struct stat target{};
  if (::lstat(file.c_str(), &link) != 0 || ::stat(file.c_str(), &target) != 0)
    return fail_errno("cannot open {}", file.string());
  return Owners{link.st_uid, target.st_uid};
}

Signature signature_of(const Key& key, ByteView message) {
  Signature signature;
  std::copy_n(derive(key.signer, as_text(message)).begin(), signature.size(), signature.begin());
  return signature;
}

int identity_slot() {
  static const int kSlot = SSL_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* identity, CRYPTO_EX_DATA*, int, long, void*) { OPENSSL_free(identity); });
  return kSlot;
}

// Of the last key that the handshake was given, which is the one that OpenSSL uses.
Digest* identity_in(const SSL* tls) { return static_cast<Digest*>(SSL_get_ex_data(tls, identity_slot())); }

// OpenSSL takes an external pre-shared key in the form of a session to resume.
SSL_SESSION* session_for(SSL* tls, const Key& key) {
  *identity_in(tls) = key.identity;
  SSL_SESSION* session = SSL_SESSION_new();
  CCR_CHECK(session != nullptr);
  CCR_CHECK(SSL_SESSION_set1_master_key(session, key.secret.data(), key.secret.size()) == 1);
  CCR_CHECK(SSL_SESSION_set_cipher(session, SSL_CIPHER_find(tls, kCipherId.data())) == 1);
  CCR_CHECK(SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

// Where a handshake notes that it was given the read-only key. Nothing takes that back, so a dialer gains
// nothing by offering further keys.
int read_only_slot() {
  static const int kSlot = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  CCR_CHECK(kSlot > 0);
  return kSlot;
}

// It is not called for a dialer of 0.4.0, which offers nothing.
int choose_protocol(SSL* /*tls*/, const uint8_t** chosen, uint8_t* size, const uint8_t* offers,
                    unsigned offers_size, void* /*argument*/) {
  for (Reader reader({offers, offers_size}); reader.remaining() > 0;) {
    const ByteView name = reader.raw(reader.fixed<uint8_t>());
    if (as_text(name) != kRecordsProtocol) continue;
    *chosen = name.data();
    *size = static_cast<uint8_t>(name.size());
    return SSL_TLSEXT_ERR_OK;
  }
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace

class Security::Context {
 public:
  Context(Path file, const Owners& owners, const Key& key, Access access)
      : file_(std::move(file)),
        access_(access),
        owners_(owners),
        first_identity_(key.identity),
        last_key_(key) {
    SSL_CTX* context = openssl_.get();
    CCR_CHECK(context != nullptr);
    // Both ends must agree, so nothing is left to this machine's openssl.cnf.
    CCR_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
    CCR_CHECK(SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1);
    SSL_CTX_clear_options(context, SSL_OP_NO_TLSv1_3);
    SSL_CTX_set_security_level(context, 2);
    SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
    SSL_CTX_clear_cert_flags(context, SSL_CERT_FLAG_SUITEB_128_LOS);
    CCR_CHECK(SSL_CTX_set_ciphersuites(context, kCipherName) == 1);
    CCR_CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
    SSL_CTX_clear_options(context, SSL_OP_ALLOW_NO_DHE_KEX | SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_psk_use_session_callback(context, offer_key);
    SSL_CTX_set_psk_find_session_callback(context, find_key);
    SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
  }

  Tls new_tls() {
    Tls tls(SSL_new(openssl_.get()));
    CCR_CHECK(tls != nullptr);
    SSL_set_app_data(tls.get(), this);
    CCR_CHECK(SSL_set_ex_data(tls.get(), identity_slot(), OPENSSL_zalloc(sizeof(Digest))) == 1 &&
              identity_in(tls.get()) != nullptr);
    return tls;
  }

  // While the file is missing or unreadable, its last contents stand.
  Key current_key(Duration max_age = {}) {
    const Time now = Clock::now();
    if (const std::lock_guard lock(mutex_); max_age > 0ns && now < read_at_ + max_age) return last_key_;
    const Result<Key> key = reread();
    const std::lock_guard lock(mutex_);
    return key.value_or(last_key_);
  }

  std::function<void()> file_follower() {
    return [this, identity = first_identity_, problem = std::string(), obstacle = std::string()]() mutable {
      const Result<Key> key = reread();
      const std::string earlier = std::exchange(problem, key ? "" : key.error().message);
      if (!key && problem != earlier) spdlog::warn("{}; its last good contents stay in use", problem);
      if (key && std::exchange(identity, key->identity) != key->identity)
        spdlog::info("{} has a new secret", file_.string());
      const Result<> retired = retire_removed_secrets();
      const std::string last_obstacle = std::exchange(obstacle, retired ? "" : retired.error().message);
      if (!retired && obstacle != last_obstacle)
        spdlog::warn("{}; until that is mended, the links of a secret that no other file has stay open",
                     obstacle);
    };
  }

  std::stop_token retirement_of(const Digest& identity) {
    const std::lock_guard lock(mutex_);
    return in_use_[identity].get_token();
  }

  // A secret moves from F.next to F to F.old. Reading in that order cannot miss one that is moving.
  std::optional<Key> accepted_key(const std::predicate<Key> auto& matches) {
    const std::array<Result<Key>, 3> keys = {read_own(file_.string() + ".next", access_), current_key(),
                                             read_own(file_.string() + ".old", access_)};
    for (const Result<Key>& key : keys) {
      if (key && matches(*key)) return *key;
    }
    return std::nullopt;
  }

 private:
  Result<> check_owners(const Path& file) const {
    const Owners owners = CCR_TRY(owners_of(file));
    for (const uid_t owner : owners) {
      if (owner != 0 && owner != ::geteuid() && std::ranges::count(owners_, owner) == 0)
        return fail("the secret file {} belongs to another user ({})", file.string(), owner);
    }
    return {};
  }

  // Before, since opening a pipe would block. After, since the file may have been replaced meanwhile.
  Result<Key> read_own(const Path& file, Access access) const {
    CCR_TRY(check_owners(file));
    const Key key = CCR_TRY(read_key(file, access));
    CCR_TRY(check_owners(file));
    return key;
  }

  Result<Key> reread() {
    const Time now = Clock::now();
    Result<Key> key = read_own(file_, access_);
    const std::lock_guard lock(mutex_);
    read_at_ = now;
    if (key) last_key_ = *key;
    return key;
  }

  // A file that is there and cannot be read may still have any secret, and is the error. But the readers'
  // file spares nobody then, since it may have been emptied to shut one out.
  Result<> retire_removed_secrets() {
    std::unique_lock lock(mutex_);
    std::map<Digest, std::stop_source> removed = in_use_;
    lock.unlock();
    Result<> certain;
    for (const std::string_view suffix : {".next", "", ".old", ".read-only"}) {
      const bool is_readers = suffix == ".read-only";
      const Result<Key> key =
          read_own(file_.string().append(suffix), is_readers ? Access::kReadOnly : access_);
      if (key) removed.erase(key->identity);
      if (removed.empty()) return {};
      if (!key && !is_readers && (suffix.empty() || key.error().code != ENOENT))
        certain = tl::unexpected(key.error());
    }
    CCR_TRY(certain);
    lock.lock();
    for (auto& [identity, links] : removed) {
      links.request_stop();
      in_use_.erase(identity);
    }
    lock.unlock();
    spdlog::info("a secret was removed, so the links that it opened are no longer heard");
    return {};
  }

  static Context& of(SSL* tls) { return *static_cast<Context*>(SSL_get_app_data(tls)); }

  static int offer_key(SSL* tls, const EVP_MD*, const uint8_t** identity, size_t* size,
                       SSL_SESSION** session) {
    thread_local Digest offered;  // OpenSSL copies it after this returns
    const Key key = of(tls).current_key();
    offered = key.identity;
    *identity = offered.data();
    *size = offered.size();
    *session = session_for(tls, key);
    return 1;
  }

  static int find_key(SSL* tls, const uint8_t* identity, size_t size, SSL_SESSION** session) {
    const auto is_meant = [&](const Key& one) {
      return std::ranges::equal(one.identity, ByteView(identity, size));
    };
    Context& context = of(tls);
    std::optional<Key> key = context.accepted_key(is_meant);
    if (!key) {
      const Result<Key> lesser = context.read_own(context.file_.string() + ".read-only", Access::kReadOnly);
      if (lesser && is_meant(*lesser) && SSL_set_ex_data(tls, read_only_slot(), tls) == 1) key = *lesser;
    }
    *session = key ? session_for(tls, *key) : nullptr;
    return 1;
  }

  const Path file_;
  const Access access_;
  const Owners owners_;
  const Digest first_identity_;
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> openssl_{
      SSL_CTX_new_ex(link_library(), kLinkProperties, TLS_method()), SSL_CTX_free};
  std::mutex mutex_;
  Key last_key_;
  Time read_at_{};
  std::map<Digest, std::stop_source> in_use_;  // the secrets that have opened links, by their identities
};

void FreeTls::operator()(SSL* tls) const { SSL_free(tls); }

void offer_records(SSL* dialer) {
  CCR_CHECK(SSL_set_alpn_protos(dialer, as_bytes(kRecordsOffer).data(), kRecordsOffer.size()) == 0);
}

bool has_agreed_on_records(const SSL* tls) {
  const uint8_t* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(tls, &name, &size);
  return as_text({name, size}) == kRecordsProtocol;
}

RecordSecret record_secret(SSL* tls, bool of_dialer) {
  const std::string_view label = of_dialer ? "EXPORTER-ccr-dialer" : "EXPORTER-ccr-acceptor";
  RecordSecret secret;
  CCR_CHECK(SSL_export_keying_material(tls, secret.data(), secret.size(), label.data(), label.size(), nullptr,
                                       0, 0) == 1);
  return secret;
}

bool has_read_only_dialer(const SSL* tls) { return SSL_get_ex_data(tls, read_only_slot()) != nullptr; }

Result<Security> Security::load(const Path& secret_file, Access access) {
  const Key key = CCR_TRY(read_key(secret_file, access));
  const Owners owners = CCR_TRY(owners_of(secret_file));
  return Security(std::make_shared<Context>(std::filesystem::absolute(secret_file), owners, key, access));
}

void Security::follow_file(const std::stop_token& stop) const {
  for (const auto check = file_follower(); sleep_unless_stopped(kFollowInterval, stop);) check();
}

std::function<void()> Security::file_follower() const { return context_->file_follower(); }

std::stop_token Security::retirement_of(const SSL* tls) const {
  return context_->retirement_of(*identity_in(tls));
}

Tls Security::new_tls() const { return context_->new_tls(); }

Signature Security::sign(ByteView message, Duration max_age) const {
  return signature_of(context_->current_key(max_age), message);
}

bool Security::accepts(ByteView message, ByteView signature, Duration max_age) const {
  const auto matches = [&](const Key& key) {
    return CRYPTO_memcmp(signature_of(key, message).data(), signature.data(), signature.size()) == 0;
  };
  return signature.size() == sizeof(Signature) &&
         (matches(context_->current_key(max_age)) || context_->accepted_key(matches));
}

}  // namespace ccr::net
