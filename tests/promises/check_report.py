"""The rules that the checker applies, and how often each was applied and violated."""

from collections import Counter, defaultdict
from enum import Enum

MAX_PRINTED_VIOLATIONS = 3
MAX_OPERATION_CHARACTERS = 600


class Rule(Enum):
    """docs/promises.md maps these to the promises."""

    EXACTLY_ONCE = "a batch id has one content, one applied_version and one first acknowledgement"
    REFUSAL = "only a request that was not refused applies a batch, in a later step"
    IDEMPOTENCY = "a duplicate has its applied_version, and content is compared for 5 minutes"
    CONFLICT = "a 409 has an applied batch to conflict with"
    ONLY_IF_FIRST = "at most one only_if_first batch of a producer is applied"
    PRODUCER_RANGES = "a producer's ranges are exactly its batches up to the stated version"
    APPLIED_ROWS = "applied_rows counts exactly the batches up to the stated version"
    DIGEST = "the digest equals that of the replay"
    SCORE = "scores and logits equal those of the replay, bit for bit"
    TRAINING_SCORE = "return_scores gives the scores at applied_version - 1"
    FLOAT64 = "a score is within 1e-5 of a float64 evaluation"
    WORK_LIMIT = "exactly the requests with a row over the work limit get 413"
    VERSION_ORDER = "a request gets at least the version of every earlier response"
    CONNECTION_ORDER = "versions on one connection never decrease"
    MIN_VERSION = "a score has at least its min_version"
    FRESHNESS = "a score's version is at most 2 s old"
    AGE_BOUND = "version_age_ms is an upper bound"
    ERROR_RESPONSE = "an error has a documented status and code, and 400 means invalid input"
    FINAL_STATE = "every gateway serves a score and a status at or after the last step"


class Report:
    def __init__(self):
        self.check_counts = Counter()
        self.violations = defaultdict(list)

    def check_rule(self, rule, is_satisfied, operation, **details):
        self.check_counts[rule] += 1
        if not is_satisfied:
            self.violations[rule].append(f"{details} {str(operation)[:MAX_OPERATION_CHARACTERS]}")

    def get_unused_rules(self):
        return [rule for rule in Rule if self.check_counts[rule] == 0]

    def __str__(self):
        lines = []
        for rule in Rule:
            violations = self.violations.get(rule, [])
            verdict = "ok" if self.check_counts[rule] else "UNUSED"
            if violations:
                verdict = f"{len(violations)} FAILED"
            lines.append(f"{rule.name:17}{self.check_counts[rule]:8} {verdict:7} {rule.value}")
            lines += [f"    {violation}" for violation in violations[:MAX_PRINTED_VIOLATIONS]]
        return "\n".join(lines)
