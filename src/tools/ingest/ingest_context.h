// What the parts of one `neurocut ingest` process share. They all run on one thread.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "base/time.h"
#include "tools/ingest/dead_letter_writer.h"
#include "tools/ingest/stream_record.h"
#include "tools/ingest/transaction_cursor.h"
#include "tools/quality/score_history.h"

namespace neurocut::tools::ingest {

// The wait before a failed action is repeated.
inline constexpr Duration kRetryDelay = 500ms;

// Since the start of this process. A transaction counts once its batch is acknowledged.
struct IngestCounts {
  std::array<uint64_t, 2> learned_rows{};  // By label.
  // By label. Each row has the weight 1, as a Prometheus histogram requires.
  std::array<ScoreTotals, 2> served_totals;
  ScoreHistory served_scores;
  uint64_t joined_rows = 0;  // Learned with a label of the labels topic.
  uint64_t dead_letters = 0;
  uint64_t empty_messages = 0;
  uint64_t skipped_offsets = 0;
  uint64_t labels = 0;
  uint64_t late_labels = 0;
  uint64_t heartbeats = 0;
};

struct IngestContext {
  // Counts written letters, and shows the cause of the first, the 2nd, the 4th and so on.
  void NoteDeadLetters(std::span<const DeadLetter> letters) {
    for (const DeadLetter& letter : letters) {
      if (!std::has_single_bit(++counts.dead_letters)) continue;
      options.on_note(fmt::format("Dead letter {}: {}:{}: {}", counts.dead_letters,
                                  letter.message.GetPartition().ToString(), letter.message.offset(),
                                  letter.cause));
    }
  }

  // Returns the error of a partition that stops at a malformed message.
  Status MakeMalformedError(const DeadLetter& letter) const {
    return MakeError(StatusCode::kInvalidArgument,
                     "the message at offset {0} is malformed: {1}. Give --dead-letter-topic, or "
                     "--skip-offsets {2}:{0}",
                     letter.message.offset(), letter.cause,
                     options.FormatSkipOption(letter.message.GetPartition()));
  }

  const IngestOptions& options;
  BrokerQueries& brokers;
  BlockingClient& cluster;
  StreamRecord& record;
  ParserPool& parsers;
  DeadLetterWriter* dead_letters;  // Null without a dead-letter topic.
  IngestCounts counts;
};

}  // namespace neurocut::tools::ingest
