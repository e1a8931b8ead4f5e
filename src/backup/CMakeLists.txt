file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_backup SOURCES ${sources} LINKS ccr_control ccr_resync)
