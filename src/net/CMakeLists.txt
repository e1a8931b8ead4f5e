file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_net SOURCES ${sources} LINKS ccr_base OpenSSL::SSL nlohmann_json::nlohmann_json)
