ccr_library(ccr_fake_runtime SOURCES fake_runtime.cpp)
target_include_directories(ccr_fake_runtime PUBLIC ${PROJECT_SOURCE_DIR}/include)
