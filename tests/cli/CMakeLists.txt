file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(cli_test SOURCES ${sources} LINKS ccr_test_etcd)
