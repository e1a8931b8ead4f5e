ccr_program(ccr-guest-cost SOURCES main.cpp LINKS ccr_channel ccr_codec ccr_load CLI11::CLI11)

# A write that misses ccr_store is still correct, so only a count of faults can show one.
add_test(NAME matcher_takes_no_faults
         COMMAND ccr-guest-cost --rate 5000 --seconds 1 -- $<TARGET_FILE:ccr-matcher> --open --prefill 16MiB)
set_tests_properties(matcher_takes_no_faults PROPERTIES PASS_REGULAR_EXPRESSION "\nfaults +0\n")
