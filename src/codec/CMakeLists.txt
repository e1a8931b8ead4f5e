# The part that the guests' runtime compiles too. It takes no sanitizer and no library.
add_library(ccr_diff STATIC diff.cpp patch.cpp)
target_link_libraries(ccr_diff PUBLIC ccr_warnings)

ccr_library(ccr_codec SOURCES columns.cpp compress.cpp decoder.cpp encoder.cpp moves.cpp narrow.cpp pages.cpp
                              stream.cpp
            LINKS ccr_diff ccr_base PkgConfig::zstd)
