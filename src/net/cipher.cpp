#include "net/cipher.h"

#define NO_COMPAT_IMB_API_053  // its short macros
#include <cpuid.h>
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/error.h"

namespace ccr::net {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kNonceSize = 12;
using Tag = std::array<uint8_t, 16>;

// The library goes by what the CPU lists, even where the kernel or a hypervisor has turned that off.
bool has_disabled_registers() {
  unsigned basic = 0, extended = 0, unused = 0;
  __get_cpuid(1, &unused, &unused, &basic, &unused);
  __get_cpuid_count(7, 0, &unused, &extended, &unused, &unused);
  return ((basic & bit_AVX) != 0 && !__builtin_cpu_supports("avx")) ||
         ((extended & bit_AVX512F) != 0 && !__builtin_cpu_supports("avx512f"));
}

// Only its table of functions is used, so threads share it. Null without AES instructions.
const IMB_MGR* functions() {
  static const IMB_MGR* const manager = []() -> const IMB_MGR* {
    if (has_disabled_registers()) return nullptr;
    IMB_MGR* const made = alloc_mb_mgr(0);
    CCR_CHECK(made != nullptr);
    IMB_ARCH arch = IMB_ARCH_NONE;
    init_mb_mgr_auto(made, &arch);
    if (arch >= IMB_ARCH_SSE && imb_get_errno(made) == 0) return made;
    free_mb_mgr(made);
    return nullptr;
  }();
  return manager;
}

// One direction of one link. Each record needs a nonce, and then its header, its text and finish(), in that
// order. A call out of order fails.
class Gcm {
 public:
  Gcm() = default;
  Gcm(const Gcm&) = delete;
  Gcm& operator=(const Gcm&) = delete;
  ~Gcm() {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&record_, sizeof record_);
  }

  // A key or a nonce whose data is null is not given.
  bool begin(bool encrypts, ByteView key, ByteView nonce) {
    encrypts_ = encrypts;
    stage_ = Stage::kNeedsNonce;
    has_tag_ = false;
    if (key.data() != nullptr) {
      has_key_ = key.size() == kKeySize;
      if (!has_key_) return false;
      IMB_AES128_GCM_PRE(functions_, key.data(), &key_);
    }
    if (nonce.data() == nullptr) return true;
    if (!has_key_ || nonce.size() != kNonceSize) return false;
    std::ranges::copy(nonce, nonce_.begin());
    stage_ = Stage::kNeedsHeader;
    return true;
  }

  bool add_header(ByteView header) {
    if (stage_ != Stage::kNeedsHeader) return false;
    IMB_AES128_GCM_INIT(functions_, &key_, &record_, nonce_.data(), header.data(), header.size());
    stage_ = Stage::kOpen;
    return true;
  }

  bool add_text(ByteView text, uint8_t* out) {
    if (stage_ != Stage::kOpen) return false;
    const auto update = encrypts_ ? functions_->gcm128_enc_update : functions_->gcm128_dec_update;
    update(&key_, &record_, out, text.data(), text.size());
    return true;
  }

  // When decrypting, true only if the record has the tag that was expected.
  bool finish() {
    if (std::exchange(stage_, Stage::kNeedsNonce) != Stage::kOpen) return false;
    if (encrypts_) {
      IMB_AES128_GCM_ENC_FINALIZE(functions_, &key_, &record_, tag_.data(), tag_.size());
      has_tag_ = true;
      return true;
    }
    Tag found{};
    IMB_AES128_GCM_DEC_FINALIZE(functions_, &key_, &record_, found.data(), found.size());
    return std::exchange(has_tag_, false) && CRYPTO_memcmp(found.data(), tag_.data(), tag_.size()) == 0;
  }

  bool expect_tag(const OSSL_PARAM& given) {
    has_tag_ = !encrypts_ && given.data_type == OSSL_PARAM_OCTET_STRING && given.data != nullptr &&
               given.data_size == tag_.size();
    if (has_tag_) std::copy_n(static_cast<const uint8_t*>(given.data), tag_.size(), tag_.begin());
    return has_tag_;
  }

  bool give_tag(OSSL_PARAM& wanted) const {
    return encrypts_ && has_tag_ && OSSL_PARAM_set_octet_string(&wanted, tag_.data(), tag_.size()) == 1;
  }

 private:
  enum class Stage : uint8_t { kNeedsNonce, kNeedsHeader, kOpen };

  alignas(64) gcm_key_data key_{};
  gcm_context_data record_{};
  const IMB_MGR* const functions_ = functions();
  std::array<uint8_t, kNonceSize> nonce_{};
  Tag tag_{};
  Stage stage_ = Stage::kNeedsNonce;
  bool encrypts_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
};

// The rest is the interface of provider-cipher(7).

Gcm& gcm_of(void* context) { return *static_cast<Gcm*>(context); }
void* new_context(void* /*provider*/) { return new Gcm; }
void free_context(void* context) { delete static_cast<Gcm*>(context); }

int set_context_params(void* context, const OSSL_PARAM* params) {
  for (const OSSL_PARAM* param = params; param != nullptr && param->key != nullptr; ++param) {
    const std::string_view name = param->key;
    size_t size = 0;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG && !gcm_of(context).expect_tag(*param)) return 0;
    if (name == OSSL_CIPHER_PARAM_AEAD_IVLEN &&
        (OSSL_PARAM_get_size_t(param, &size) != 1 || size != kNonceSize))
      return 0;
  }
  return 1;
}

bool describe(OSSL_PARAM& param) {
  static constexpr std::array<std::pair<std::string_view, unsigned>, 7> kFacts = {{
      {OSSL_CIPHER_PARAM_IVLEN, kNonceSize},
      {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, sizeof(Tag)},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
  }};
  const auto* fact = std::ranges::find(kFacts, param.key, [](const auto& one) { return one.first; });
  return fact == kFacts.end() || OSSL_PARAM_set_uint(&param, fact->second) == 1;
}

int get_params(OSSL_PARAM* params) {
  for (OSSL_PARAM* param = params; param->key != nullptr; ++param) {
    if (!describe(*param)) return 0;
  }
  return 1;
}

int get_context_params(void* context, OSSL_PARAM* params) {
  for (OSSL_PARAM* param = params; param->key != nullptr; ++param) {
    const bool is_tag = std::string_view(param->key) == OSSL_CIPHER_PARAM_AEAD_TAG;
    if (!(is_tag ? gcm_of(context).give_tag(*param) : describe(*param))) return 0;
  }
  return 1;
}

template <bool kEncrypts>
int begin(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
          const OSSL_PARAM* params) {
  return gcm_of(context).begin(kEncrypts, {key, key_size}, {nonce, nonce_size})
             ? set_context_params(context, params)
             : 0;
}

int update(void* context, uint8_t* out, size_t* written, size_t room, const uint8_t* in, size_t size) {
  *written = size;
  Gcm& gcm = gcm_of(context);
  return (out == nullptr ? gcm.add_header({in, size}) : room >= size && gcm.add_text({in, size}, out)) ? 1
                                                                                                       : 0;
}

int finish(void* context, uint8_t* /*out*/, size_t* written, size_t /*room*/) {
  *written = 0;
  return gcm_of(context).finish() ? 1 : 0;
}

template <typename Function>
OSSL_DISPATCH dispatch(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query(void* /*provider*/, int operation, int* no_cache) {
  static const std::array<OSSL_DISPATCH, 10> cipher = {
      dispatch<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX, new_context),
      dispatch<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, free_context),
      dispatch<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT, begin<true>),
      dispatch<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT, begin<false>),
      dispatch<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE, update),
      dispatch<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, finish),
      dispatch<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS, get_params),
      dispatch<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_context_params),
      dispatch<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_context_params),
      {}};
  static const std::array<OSSL_ALGORITHM, 2> algorithms = {
      {{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=ccr", cipher.data(), nullptr}, {}}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER && functions() != nullptr ? algorithms.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*offered*/,
                   const OSSL_DISPATCH** ours, void** provider) {
  static const std::array<OSSL_DISPATCH, 2> table = {
      dispatch<OSSL_FUNC_provider_query_operation_fn>(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query), {}};
  *ours = table.data();
  *provider = nullptr;
  return 1;
}

}  // namespace

OSSL_LIB_CTX* link_library() {
  static OSSL_LIB_CTX* const library = [] {
    OSSL_LIB_CTX* const made = OSSL_LIB_CTX_new();
    CCR_CHECK(made != nullptr && OSSL_PROVIDER_add_builtin(made, "ccr", start_provider) == 1);
    CCR_CHECK(OSSL_PROVIDER_load(made, "default") != nullptr && OSSL_PROVIDER_load(made, "ccr") != nullptr);
    return made;
  }();
  return library;
}

}  // namespace ccr::net
