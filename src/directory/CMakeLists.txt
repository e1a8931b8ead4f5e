file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_directory SOURCES ${sources} LINKS ccr_net ccr_protocol CURL::libcurl)
