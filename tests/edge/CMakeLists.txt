file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(edge_test SOURCES ${sources} LINKS ccr_edge tcp_stand_in)
