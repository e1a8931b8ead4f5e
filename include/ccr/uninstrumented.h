/* A file that includes this is compiled without checks before its stores, as suits a hot loop over dense
 * data. What it writes is still replicated: its first store to a page in each epoch takes a fault. */
#ifndef CCR_UNINSTRUMENTED_H
#define CCR_UNINSTRUMENTED_H

static const char ccr_uninstrumented_file __asm__("ccr_uninstrumented_file") __attribute__((used)) = 0;

#endif
