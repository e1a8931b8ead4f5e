ccr_test(matcher_test SOURCES delivery_test.cpp engine.cpp engines_test.cpp full_heap_test.cpp
                              next_expected_test.cpp once_test.cpp order_test.cpp outages_test.cpp
                              random_test.cpp reference.cpp resend_test.cpp sample_test.cpp session_test.cpp
                              disconnect_test.cpp restore_test.cpp terms_test.cpp unconfirmed_test.cpp venue.cpp
                              conduct_test.cpp credentials_test.cpp waiting_test.cpp
         LINKS ccr_matcher ccr_fake_runtime fmt::fmt PkgConfig::zstd)
target_link_options(matcher_test PRIVATE -Wl,--wrap=aligned_alloc,--wrap=free,--wrap=malloc,--wrap=_Znwm)
target_compile_definitions(matcher_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
