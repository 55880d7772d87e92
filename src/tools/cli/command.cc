#include "tools/cli/command.h"

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "base/notes.h"
#include "roles/run_node.h"

namespace neurocut::tools {
namespace {

std::atomic<bool> has_stop_signal = false;

void HandleStopSignal(int signal_number) {
  has_stop_signal = true;
  std::signal(signal_number, SIG_DFL);
}

}  // namespace

void CatchStopSignals() {
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, HandleStopSignal);
}

bool HasStopSignal() { return has_stop_signal; }

void SetCommandAction(CLI::App& command, std::function<Status()> action) {
  const CLI::App& parent = *command.get_parent();
  std::string name =
      (parent.get_parent() == nullptr ? "" : parent.get_name() + " ") + command.get_name();
  command.callback([name = std::move(name), action = std::move(action)] {
    if (const Status status = action(); !status.ok()) {
      PrintNote(fmt::format("neurocut {}: {}", name, GetMessage(status)));
      throw CLI::RuntimeError(roles::GetExitStatus(status));
    }
  });
}

Status WriteOutput(const std::string& text) {
  if (std::fputs(text.c_str(), stdout) != EOF && std::fflush(stdout) == 0) return OkStatus();
  return MakeError(StatusCode::kInternal, "cannot write to standard output: {}",
                   std::strerror(errno));
}

}  // namespace neurocut::tools
