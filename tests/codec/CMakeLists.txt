file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(codec_test SOURCES ${sources} LINKS ccr_codec)
