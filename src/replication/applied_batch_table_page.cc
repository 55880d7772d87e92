#include "replication/applied_batch_table_page.h"

#include <algorithm>

namespace neurocut::replication {

AppliedBatchTablePage::AppliedBatchTablePage(std::vector<ArchivedProducer> producers)
    : producers_(std::move(producers)) {
  if (!std::ranges::is_sorted(producers_, {}, &ArchivedProducer::id_hash)) {
    std::ranges::sort(producers_, {}, &ArchivedProducer::id_hash);
  }
  hash_ = HashBytes(bytes());
  for (const ArchivedProducer& producer : producers_) {
    filter_[producer.id_hash.low % kFilterBits] = true;
  }
}

StatusOr<std::shared_ptr<const AppliedBatchTablePage>> AppliedBatchTablePage::FromBytes(
    std::string_view bytes) {
  auto producers = CopyArray<ArchivedProducer>(bytes);
  if (!producers || producers->size() > kProducersPerPage) {
    return MakeError(StatusCode::kDataLoss,
                     "a page of archived producers has the invalid size of {} bytes", bytes.size());
  }
  return std::make_shared<const AppliedBatchTablePage>(*std::move(producers));
}

const ArchivedProducer* AppliedBatchTablePage::FindProducer(Hash128 id_hash) const {
  if (!filter_[id_hash.low % kFilterBits]) return nullptr;
  const auto found = std::ranges::lower_bound(producers_, id_hash, {}, &ArchivedProducer::id_hash);
  return found != producers_.end() && found->id_hash == id_hash ? &*found : nullptr;
}

}  // namespace neurocut::replication
