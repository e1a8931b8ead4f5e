ccr_test(gateway_test SOURCES clients_test.cpp flow_test.cpp handover_test.cpp ports_test.cpp
         proxy_header_test.cpp reach_test.cpp replies_test.cpp turns_test.cpp wait_meter_test.cpp LINKS ccr_gateway)
target_link_options(gateway_test PRIVATE -Wl,--wrap=sendmsg)
target_compile_definitions(gateway_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
