file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(protocol_test SOURCES ${sources} LINKS ccr_protocol)
