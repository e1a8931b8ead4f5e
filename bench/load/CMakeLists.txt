ccr_library(ccr_load
            SOURCES arrivals.cpp cadence.cpp encoding.cpp heap.cpp histogram.cpp ledger.cpp order_flow.cpp
                    session.cpp summary.cpp traders.cpp worker.cpp
            LINKS ccr_base ccr_fix nlohmann_json::nlohmann_json)
ccr_program(ccr-load SOURCES main.cpp LINKS ccr_load CLI11::CLI11)
