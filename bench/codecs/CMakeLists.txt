
ccr_library(ccr_codecs SOURCES ccr_method.cpp clients.cpp command.cpp comparison.cpp method.cpp recorder.cpp
            LINKS ccr_channel ccr_codec ccr_load CLI11::CLI11)
foreach(timed ZSTD_compress2 ZSTD_compressStream2)
  target_link_options(ccr_codecs INTERFACE -Wl,--wrap=${timed},--undefined=__wrap_${timed})
endforeach()
add_dependencies(ccr_codecs ccr-matcher ccr-writer ccr-writer-sqlite ccr-writer-containers)

ccr_program(ccr-bench-codec SOURCES known_methods.cpp main.cpp LINKS ccr_codecs PkgConfig::lz4)

# Every guest, method and round trip, briefly.
add_test(NAME codec_comparison
         COMMAND ccr-bench-codec --resident 8MiB --rate 100MB/s --epoch 5ms --warm-up 10ms --time 25ms)
