#include "tools/ingest/run_ingest.h"

#include <algorithm>

#include "tools/client/model_description.h"
#include "tools/ingest/ingest_loop.h"
#include "tools/ingest/topic_checks.h"

namespace neurocut::tools::ingest {
namespace {

// librdkafka 2.0 refills a full queue only once a second, so this bounds the bytes a second too.
constexpr size_t kTotalPrefetchBytes = 256 << 20;
constexpr size_t kMinPartitionPrefetchBytes = 1 << 20;
constexpr Duration kStartTimeout = 60s;

StatusOr<std::unique_ptr<KafkaClient>> CreateConsumer(IngestContext& context,
                                                      const std::string& topic) {
  ASSIGN_OR_RETURN(const int32_t partition_count, context.brokers.FetchPartitionCount(topic));
  return PartitionCursor::CreateClient(
      context.options, std::max(kTotalPrefetchBytes / partition_count, kMinPartitionPrefetchBytes));
}

StatusOr<std::string> ConsumeTopics(IngestContext& context, FieldWatcher& fields,
                                    const std::vector<Endpoint>& endpoints) {
  const IngestOptions& options = context.options;
  const std::string cluster_id = endpoints.front().cluster->GetId();
  ASSIGN_OR_RETURN(ProgressReporter reporter, ProgressReporter::Create(context));
  ASSIGN_OR_RETURN(const auto consumer, CreateConsumer(context, options.topic));
  std::unique_ptr<KafkaClient> label_consumer;
  std::unique_ptr<LabelJoin> join;
  if (options.has_label_join()) {
    ASSIGN_OR_RETURN(label_consumer, CreateConsumer(context, options.labels_topic));
    ASSIGN_OR_RETURN(join, LabelJoin::Open(context, *label_consumer, cluster_id));
  }
  std::unique_ptr<ConsumerGroup> group;
  if (!options.stops_at_end) {
    // In one group, the processes of two neurocut clusters would each get only some partitions.
    const std::string name = options.group.empty()
                                 ? fmt::format("neurocut-{}-{}", options.stream_name, cluster_id)
                                 : options.group;
    ASSIGN_OR_RETURN(const int32_t count, context.brokers.FetchPartitionCount(options.topic));
    ASSIGN_OR_RETURN(group, ConsumerGroup::Join(options, name, count));
    options.on_note("Joining the consumer group " + name);
  }
  BlockingClient batch_client(endpoints);
  RETURN_IF_ERROR(
      IngestLoop({context, *consumer, batch_client, reporter, fields, join.get(), group.get()})
          .RunUntilStopped());
  return reporter.FormatCounts();
}

}  // namespace

StatusOr<std::string> RunIngest(const IngestOptions& options,
                                const std::vector<Endpoint>& endpoints) {
  ASSIGN_OR_RETURN(BrokerQueries brokers, BrokerQueries::Create(options));
  BlockingClient query_client(endpoints);
  ASSIGN_OR_RETURN(ModelDescription model, FetchModelDescription(query_client));
  BlockingClient start_client(endpoints, {.retry_timeout = kStartTimeout});
  RETURN_IF_ERROR(ConfirmFields(start_client, model));
  if (!model.features) {
    return absl::InvalidArgumentError("the model has no [features], so it takes no transactions");
  }
  std::unique_ptr<DeadLetterWriter> dead_letters;
  if (!options.dead_letter_topic.empty()) {
    ASSIGN_OR_RETURN(dead_letters, DeadLetterWriter::Create(options));
  }
  StreamRecord record(options, query_client, brokers);
  ParserPool parsers(options, *model.features);
  IngestContext context{options, brokers, query_client, record, parsers, dead_letters.get()};
  RETURN_IF_ERROR(CheckTopics(context));
  // The cluster id names the group and the label table. A starting gateway has none to send.
  RETURN_IF_ERROR(start_client.Get("/v1/producers/" + record.GetProducerId(0, 0)).status());
  StreamRecord start_record(options, start_client, brokers);
  RETURN_IF_ERROR(start_record.CheckWeightField());
  RETURN_IF_ERROR(start_record.CheckUnusedStream());
  FieldWatcher fields(context, query_client, model);
  return ConsumeTopics(context, fields, endpoints);
}

}  // namespace neurocut::tools::ingest
