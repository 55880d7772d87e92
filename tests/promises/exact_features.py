"""The field encoding of docs/features.md, bit for bit, for canonical categories and ISO times."""

import bisect
import itertools
import json
import re
import struct
from datetime import UTC, datetime, timedelta, timezone

from exact_arithmetic import (
    UINT64_MASK,
    compute_exponential,
    hash_bytes,
    mix_bits,
    round_to_float32,
)

DEVIATION, QUANTILE, FINE_BUCKET, CROSS_KEY, WEEKDAY, HOUR, ABSENT = range(7)


def sum_in_order(values):
    """`sum` compensates for rounding errors from Python 3.12 on."""
    return list(itertools.accumulate(values))[-1]


DENSITIES = [compute_exponential(-(((index - 14) / 4) ** 2) / 2) for index in range(29)]
ROW_SHARES = [density / sum_in_order(DENSITIES) for density in DENSITIES]


def find_position(quantiles, value):
    """Returns the position of `value`, and its tied share."""
    value = min(max(round_to_float32(value), quantiles[0]), quantiles[-1])
    begin, end = bisect.bisect_left(quantiles, value), bisect.bisect_right(quantiles, value)
    if begin < end:
        shares = ROW_SHARES[begin:end]
        total_share = sum_in_order(shares)
        offset = sum_in_order(share * index for index, share in enumerate(shares)) / total_share
        return begin + offset, total_share if len(shares) > 1 else 0
    lower, upper = quantiles[begin - 1 : begin + 1]
    lower_position = find_position(quantiles, lower)[0]
    width = find_position(quantiles, upper)[0] - lower_position
    return lower_position + (value - lower) / (upper - lower) * width, 0


def compute_zone_offset(time, standard_offset, rule):
    """`time` is in UTC. `rule` is EU, US, AU or empty."""

    def has_passed(month, first_day, hour, offset):
        """Whether `time` is after that hour of the first Sunday from `first_day` on."""
        day = datetime(time.year, month, first_day, hour, tzinfo=timezone(offset))
        return time >= day + timedelta(days=6 - day.weekday())

    is_summer = {
        "": False,
        "EU": has_passed(3, 25, 1, timedelta()) and not has_passed(10, 25, 1, timedelta()),
        "US": has_passed(3, 8, 2, standard_offset) and not has_passed(11, 1, 1, standard_offset),
        "AU": has_passed(10, 1, 2, standard_offset) or not has_passed(4, 1, 2, standard_offset),
    }[rule]
    return standard_offset + timedelta(hours=is_summer)


def convert_time(time, is_utc, encoding):
    if "time_zone" not in encoding or time.tzinfo is None:
        return time
    name, _, rule = encoding["time_zone"].partition(" ")
    standard_offset = timedelta() if name == "UTC" else datetime.strptime(name, "%z").utcoffset()
    offset = time.utcoffset()
    may_be_seasonal = (
        name != "UTC"
        and not rule
        and offset
        and abs(offset - standard_offset) == timedelta(hours=1)
    )
    if not is_utc and (may_be_seasonal or encoding.get("local_offsets")):
        return time
    time = time.astimezone(UTC)
    return time + compute_zone_offset(time, standard_offset, rule)


class ExactEncoder:
    def __init__(self, features, input_count):
        """The real numbers in `features` must be rounded to float32."""
        self._features = features
        self._encodings = {entry["field"]: entry for entry in features.get("encodings", [])}
        connected_count = input_count - features.get("linear_inputs", 0)
        self._connected_inputs = range(connected_count)
        self._linear_inputs = range(connected_count, input_count) or self._connected_inputs

    def encode_row(self, row):
        """Returns pairs of an input neuron and its value."""
        inputs, cross_keys = [], {}
        for name, value in row.items():
            if value not in (None, ""):
                cross_keys[name] = self._append_field(name, value, inputs)
        for name, encoding in self._encodings.items():
            if name not in cross_keys and encoding.get("absent_weight", 0) != 0:
                key = hash_bytes(struct.pack("<II", ABSENT, 0), hash_bytes(name.encode()))
                inputs.append((self._connected_inputs, key, encoding["absent_weight"]))
        for cross in self._features.get("crosses", []):
            if all(name in cross_keys for name in cross["fields"]):
                key = 0
                for name in cross["fields"]:
                    key = mix_bits(key + cross_keys[name] & UINT64_MASK)
                inputs.append((self._linear_inputs, key, cross["weight"]))
        return [(ids[key % len(ids)], round_to_float32(value)) for ids, key, value in inputs]

    def _canonicalize_category(self, name, value):
        """Covers booleans and positive fractions. Other text must be canonical."""
        text = json.dumps(value) if isinstance(value, bool) else str(value)
        features = self._features
        if not features["canonical_categories"] or name in features.get("verbatim", []):
            return text
        is_strict = features.get("strict_categories", False)
        if re.fullmatch(r"(0|[1-9]\d*)\.\d+", text):
            number = text.rstrip("0").rstrip(".")
            is_ambiguous = "." in number and number != text
            assert not (is_ambiguous and is_strict and name not in features.get("decimal", []))
            return number
        return {"t": "true", "f": "false"}.get(text, text) if is_strict else text

    def _hash_value(self, name, value, seed):
        if name in self._features["numeric"]:
            (bits,) = struct.unpack("<Q", struct.pack("<d", value + 0.0))  # Maps -0 to 0.
            return hash_bytes(struct.pack("<Q", bits >> 50), seed)
        return hash_bytes(self._canonicalize_category(name, value).encode(), seed)

    def _append_field(self, name, value, inputs):
        """Appends triples of an id range, a hash and a value. Returns the field's cross key."""
        seed = hash_bytes(name.encode())
        encoding = self._encodings.get(name, {})
        weight = encoding.get("weight", 1.0)

        def hash_part(part, index):
            return hash_bytes(struct.pack("<II", part, int(index)), seed)

        is_numeric = name in self._features.get("numeric", [])
        if "quantiles" in encoding and (
            is_numeric or re.fullmatch(r"-?\d{1,18}", self._canonicalize_category(name, value))
        ):
            position, tied_share = find_position(encoding["quantiles"], float(value))
            scale = weight if is_numeric else min(weight, 0.1875)
            magnitude, fraction = scale * (1 - tied_share), position % 1
            connected = self._connected_inputs
            inputs += [
                (connected, hash_part(DEVIATION, 0), scale * ((position - 14) / 4)),
                (connected, hash_part(QUANTILE, position), magnitude * 0.625 * (1 - fraction)),
                (connected, hash_part(QUANTILE, int(position) + 1), magnitude * 0.625 * fraction),
                (self._linear_inputs, hash_part(FINE_BUCKET, position * 4), magnitude),
            ]
            if is_numeric:
                return hash_part(CROSS_KEY, position / 2)
        if name in self._features.get("timestamps", []):
            time = convert_time(datetime.fromisoformat(value), value.endswith("Z"), encoding)
            keys = [hash_part(WEEKDAY, time.weekday())]
            if ":" in value:
                inputs.append((self._connected_inputs, keys[0], weight))
                keys, weight = [hash_part(HOUR, time.hour)], encoding.get("hour_weight", weight)
        else:
            keys = [self._hash_value(name, value, seed)]
            common = encoding.get("common")
            if common and keys == [self._hash_value(name, common["value"], seed)]:
                weight = common["weight"]
            hash_count = encoding.get("hashes", 1)
            keys[:0] = [mix_bits(keys[0] + index & UINT64_MASK) for index in range(1, hash_count)]
            weight /= hash_count
        inputs += [(self._connected_inputs, key, weight) for key in keys]
        return keys[-1]
