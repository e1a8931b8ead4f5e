// The published methods, written from their descriptions. journal/remus.md names the sources.
#pragma once

#include "bench/codecs/method.h"

namespace ccr::codecs {

std::vector<NamedMethod> known_methods(const BaseImage& image);

}  // namespace ccr::codecs
