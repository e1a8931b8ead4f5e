# Guests link this, so it takes no sanitizer and depends on no other library.
add_library(ccr_fix STATIC builder.cpp frame.cpp message.cpp route.cpp values.cpp)
target_link_libraries(ccr_fix PUBLIC ccr_warnings)
ccr_instrumented_twin(ccr_fix)
