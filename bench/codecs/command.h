// The command line and the report, shared with the experiments that bring methods of their own.
#pragma once

#include "bench/codecs/method.h"

namespace ccr::codecs {

int run_command(int argc, char** argv, MethodMaker make_methods);  // returns the exit status

}  // namespace ccr::codecs
