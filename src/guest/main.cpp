// The start of a guest that has callbacks in place of a `main`.
#include "guest/own_stacks.h"
#include "guest/runtime.h"

uintptr_t ccr::guest::first_stack_top() { return kMainStackTop; }

int main(int argc, char** argv) {
  ccr::guest::Runtime& runtime = ccr::guest::runtime();
  runtime.start(argc, runtime.lasting_arguments({argv, static_cast<size_t>(argc)}));
}
