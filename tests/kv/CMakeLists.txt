ccr_test(kv_test SOURCES kv_test.cpp ${PROJECT_SOURCE_DIR}/guests/kv/guest.cpp LINKS ccr_kv ccr_fake_runtime)
