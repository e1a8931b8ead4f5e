file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(pacing_test SOURCES ${sources} LINKS ccr_pacing)
