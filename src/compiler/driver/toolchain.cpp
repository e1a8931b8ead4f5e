#include "compiler/driver/toolchain.h"

#include "compiler/driver/command_line.h"

namespace ccr::driver {
namespace {

constexpr char kAskingVariable[] = "CCR_DRIVER_ASKING";

Outcome ask_version(const Words& compiler) {
  ::setenv(kAskingVariable, "1", 1);
  Outcome answer = run_quietly(compiler + Words{"-E", "-P", "-x", "c", "-"}, "[__clang_major__ __GNUC__]\n");
  ::unsetenv(kAskingVariable);
  return answer;
}

}  // namespace

Toolchain Toolchain::find(Language language) {
  const bool is_c = language == Language::kC;
  const std::string variable = is_c ? "CCR_CC" : "CCR_CXX";
  const std::string gcc = is_c ? "gcc-12" : "g++-12", clang = is_c ? "clang-19" : "clang++-19";
  const std::string advice = ". Install " + gcc + " (the default) or clang-19, and choose with " + variable +
                             "=" + gcc + " or " + variable + "=" + clang;
  if (std::getenv(kAskingVariable) != nullptr)
    throw std::runtime_error(variable + " must name the real compiler");

  const char* chosen = std::getenv(variable.c_str());
  const std::string name = chosen != nullptr && *chosen != '\0' ? chosen : gcc;
  const Path prefix = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  Toolchain tools{language, split_words(name), {}, prefix / "lib/ccr"};
  const Outcome version = ask_version(tools.compiler);
  if (version.status != 0) throw std::runtime_error("could not run `" + name + "`" + advice);
  tools.is_gcc = version.output.find("[__clang_major__ 12]") != std::string::npos;
  if (!tools.is_gcc && version.output.find("[19 ") == std::string::npos)
    throw std::runtime_error("`" + name + "` is neither GCC 12 nor Clang 19, which ccr has passes for" +
                             advice);

  const std::string pass = tools.parts / (tools.is_gcc ? "ccr_gcc12.so" : "ccr_clang19.so");
  if (!std::filesystem::exists(pass)) {
    throw std::runtime_error("this ccr was built without a pass for `" + name + "`. Install " +
                             (tools.is_gcc ? "gcc-12-plugin-dev" : "llvm-19-dev") + ", and build ccr again");
  }
  tools.pass = tools.is_gcc ? Words{"-fplugin=" + pass}
                            : Words{"--start-no-unused-arguments", "-fpass-plugin=" + pass,
                                    "--end-no-unused-arguments"};
  return tools;
}

}  // namespace ccr::driver
