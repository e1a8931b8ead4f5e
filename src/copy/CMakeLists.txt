file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_copy SOURCES ${sources}
            LINKS ccr_channel ccr_control ccr_directory ccr_edge ccr_image ccr_notary ccr_peers ccr_resync
                  ccr_witness)
