file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_net SOURCES ${sources} LINKS ccr_base ccr_codec ccr_pacing OpenSSL::SSL ${CCR_IPSEC_MB} nlohmann_json::nlohmann_json)
