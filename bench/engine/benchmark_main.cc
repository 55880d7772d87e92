#include "bench/engine/benchmark_main.h"

#include <hwy/targets.h>

#include <exception>

#include "base/allocator.h"
#include "model/load_network.h"

namespace neurocut {
namespace {

Status RunOnModel(const std::string& model_path, const BenchmarkFunction& run_benchmark) {
  ASSIGN_OR_RETURN(const std::unique_ptr<model::Network> network, model::LoadNetwork(model_path));
  if (!network->settings().features) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no [features]", model_path);
  }
  run_benchmark(*network);
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

int main(int argc, char** argv) try {
  neurocut::RetainFreedMemory();
  CLI::App app;
  app.option_defaults()->always_capture_default();
  std::string model_path;
  app.add_option("model", model_path, "Model file")->required();
  app.add_flag_callback("--no-avx512", [] { hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL); });
  const neurocut::BenchmarkFunction run_benchmark = neurocut::ConfigureBenchmark(app);
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::RunOnModel(model_path, run_benchmark);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
