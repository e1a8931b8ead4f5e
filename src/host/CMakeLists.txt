file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_host SOURCES ${sources}
            LINKS ccr_channel ccr_control ccr_directory ccr_image ccr_metrics ccr_peers ccr_resync ccr_witness)
