"""Small models, and seeded transactions for them."""

import os
import random

PAYMENT_MODEL = """
[features]
categorical = ["customer", "terminal"]
numeric = ["amount"]

[network]
neurons = 5_000
seed = 1
"""

# The fields of the rows that `neurocut bench` generates.
BENCH_MODEL = f"""
[features]
categorical = {[f"f{index:02}" for index in range(48)]}

[network]
neurons = 5_000
seed = 1
"""

LIGHT_MODEL = BENCH_MODEL + "fan_out = 10\ndense_neurons = 4\n"

# The fault tests' workload. The full one saturates 2 cores during a recovery, and a saturated
# cluster refuses scores by design. The light one needs less than one core.
MIN_CORES_FOR_FULL_WORKLOAD = 4
WORKER_COUNT = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
if len(os.sched_getaffinity(0)) >= MIN_CORES_FOR_FULL_WORKLOAD * WORKER_COUNT:
    FAULT_MODEL, FAULT_RATES = BENCH_MODEL, {"score_rate": 200, "train_rate": 1000}
else:
    FAULT_MODEL, FAULT_RATES = LIGHT_MODEL, {"score_rate": 50, "train_rate": 600}

BENCH_SCORE_REQUEST = {"transactions": [{"f00": "1", "f47": "2"}]}

FRAUDULENT_TERMINAL = "t0"


def make_transactions(seed, row_count):
    generator = random.Random(seed)
    return [
        {
            "customer": f"c{generator.randrange(200)}",
            "terminal": f"t{generator.randrange(8)}",
            "amount": round(generator.lognormvariate(3, 1), 2),
        }
        for _ in range(row_count)
    ]


def make_batch(sequence, row_count=50, producer_id="ledger"):
    transactions = make_transactions(sequence, row_count)
    return {
        "producer_id": producer_id,
        "sequence": sequence,
        "transactions": transactions,
        "labels": [int(row["terminal"] == FRAUDULENT_TERMINAL) for row in transactions],
    }


PROBE_ROWS = make_transactions("probe", 40)
