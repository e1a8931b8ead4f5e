// The unordered containers' rehash policy, which notes the size at which to grow next.
#include <unordered_map>

#include "library/replace.h"

namespace ccr::library {

using Policy = std::__detail::_Prime_rehash_policy;
using Growth = std::pair<bool, size_t>;

CCR_REPLACE_SYMBOL(_ZNKSt8__detail20_Prime_rehash_policy11_M_next_bktEm, size_t, next_bucket_count,
                   (Policy * policy, size_t least)) {
  return real_next_bucket_count(OnStack(policy).get(), least);
}

CCR_REPLACE_SYMBOL(_ZNKSt8__detail20_Prime_rehash_policy14_M_need_rehashEmmm, Growth, need_rehash,
                   (Policy * policy, size_t buckets, size_t elements, size_t added)) {
  if (elements + added <= policy->_M_next_resize) return {false, 0};
  return real_need_rehash(OnStack(policy).get(), buckets, elements, added);
}

}  // namespace ccr::library
