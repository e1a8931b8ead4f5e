file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_archive SOURCES ${sources} LINKS ccr_backup ccr_notary CURL::libcurl pugixml::pugixml)
