ccr_test(kv_test SOURCES kv_test.cpp full_heap_test.cpp ${PROJECT_SOURCE_DIR}/guests/kv/guest.cpp
         LINKS ccr_kv ccr_fake_runtime)
target_link_options(kv_test PRIVATE -Wl,--wrap=_Znwm)
target_compile_definitions(kv_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
