pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
ccr_program(experiment-stream-methods SOURCES main.cpp LINKS ccr_codecs PkgConfig::lz4)
