ccr_library(ccr_metrics SOURCES page.cpp server.cpp
            LINKS ccr_net nlohmann_json::nlohmann_json PkgConfig::prometheus PkgConfig::microhttpd)
