// ccr's codec beside the published ones.
#include "bench/codecs/ccr_method.h"
#include "bench/codecs/command.h"
#include "bench/codecs/known_methods.h"

namespace ccr::codecs {
namespace {

std::vector<NamedMethod> all_methods(const BaseImage& image) {
  std::vector<NamedMethod> methods = known_methods(image);
  methods.push_back(
      {"ccr for 0.4.0", std::make_unique<CcrMethod>(image, codec::Effort::kThorough, codec::Form::kPaged)});
  methods.push_back({"ccr light", std::make_unique<CcrMethod>(image, codec::Effort::kLight)});
  methods.push_back({"ccr thorough", std::make_unique<CcrMethod>(image, codec::Effort::kThorough)});
  return methods;
}

}  // namespace
}  // namespace ccr::codecs

int main(int argc, char** argv) { return ccr::codecs::run_command(argc, argv, ccr::codecs::all_methods); }
