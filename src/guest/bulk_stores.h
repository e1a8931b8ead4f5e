// Every file of the runtime is compiled with this. It sends their calls of these, the compiler's too, to
// bulk_stores.cpp and strings.cpp even if the guest defines its own. That might write state in the midst of a
// checkpoint.
#pragma once

asm("memcpy = __ccr_memmove; memmove = __ccr_memmove; memset = __ccr_memset");
asm("memcmp = __ccr_own_memcmp; bcmp = __memcmpeq; memchr = __ccr_own_memchr; strlen = __ccr_own_strlen");
