#include "cli/command.h"

#include <cstdio>

namespace neurocut {

void SetCommandAction(CLI::App& command, std::function<Status()> action) {
  command.callback([name = command.get_name(), action = std::move(action)] {
    if (const Status status = action(); !status.ok()) {
      fmt::print(stderr, "neurocut {}: {}\n", name, GetMessage(status));
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace neurocut
