// Output of a command's notes, warnings and errors.
#pragma once

#include <csignal>
#include <cstdio>
#include <ctime>
#include <string>
#include <string_view>

namespace neurocut {

// A failed write neither throws nor delivers SIGPIPE. That signal is blocked only for this call,
// because a broken standard output must still end a command.
inline void WriteStandardError(std::string_view text) {
  sigset_t pipe_signal;
  sigset_t previous_mask;
  sigemptyset(&pipe_signal);
  sigaddset(&pipe_signal, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &pipe_signal, &previous_mask);
  if (std::fwrite(text.data(), 1, text.size(), stderr) != text.size()) {
    constexpr timespec kZeroTimeout{};
    sigtimedwait(&pipe_signal, nullptr, &kZeroTimeout);
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

// Writes one line to standard error.
inline void PrintNote(std::string_view note) { WriteStandardError(std::string(note) + '\n'); }

}  // namespace neurocut
