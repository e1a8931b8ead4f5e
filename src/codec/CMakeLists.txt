ccr_library(ccr_codec SOURCES columns.cpp compress.cpp decoder.cpp diff.cpp encoder.cpp fields.cpp letters.cpp
                              line_bins.cpp lines.cpp moves.cpp narrow.cpp pages.cpp patch.cpp pieces.cpp pointers.cpp
                              quotes.cpp replies.cpp split_lines.cpp split_replies.cpp stream.cpp words.cpp
            LINKS ccr_base PkgConfig::zstd)
