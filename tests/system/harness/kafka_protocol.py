"""The encodings of Kafka's wire protocol that the scripted broker needs."""

import copy
import functools
import io
import json
import struct

import crc32c

BATCH_HEADER_SIZE = 61
TRANSACTIONAL_FLAG = 0x10
CONTROL_FLAG = 0x20


def encode_value(value):
    return value if value is None or isinstance(value, bytes) else json.dumps(value).encode()


def encode_string(text):
    return struct.pack(">h", len(text.encode())) + text.encode()


def encode_bytes(data):
    return struct.pack(">i", len(data)) + data


def encode_array(elements):
    elements = list(elements)
    return struct.pack(">i", len(elements)) + b"".join(elements)


@functools.lru_cache(maxsize=4096)
def encode_varint(number):
    remainder, output = number << 1 ^ number >> 63, bytearray()
    while remainder > 0x7F:
        output.append(remainder & 0x7F | 0x80)
        remainder >>= 7
    return bytes([*output, remainder])


def encode_record_field(data):
    return encode_varint(-1) if data is None else encode_varint(len(data)) + data


def encode_record(offset_delta, key, value, headers):
    fields = [bytes(2), encode_varint(offset_delta), *map(encode_record_field, (key, value))]
    fields.append(encode_varint(len(headers)))
    for name, text in headers.items():
        fields += encode_record_field(name.encode()), encode_record_field(text.encode())
    return encode_record_field(b"".join(fields))


def encode_batch(base_offset, offset_count, record_count, data, timestamp_ms, producer_id, flags):
    values = flags, offset_count - 1, timestamp_ms, timestamp_ms, producer_id, 0, 0, record_count
    body = struct.pack(">hiqqqhii", *values) + data
    checked_body = struct.pack(">ibI", 0, 2, crc32c.crc32c(body)) + body
    return struct.pack(">q", base_offset) + encode_bytes(checked_body)


class RecordBatch:
    def __init__(self, base_offset, records, timestamp_ms, producer_id=-1, is_control=False):
        """`records` has a key, a value and headers for each offset delta."""
        self.base_offset = base_offset
        self.end_offset = base_offset + len(records)
        flags = TRANSACTIONAL_FLAG * (producer_id >= 0) | CONTROL_FLAG * is_control
        self.attributes = timestamp_ms, producer_id, flags
        self.set_records(records)

    def set_records(self, records):
        self.records = records
        data = b"".join(encode_record(delta, *record) for delta, record in records.items())
        counts = self.end_offset - self.base_offset, len(records)
        self.encoding = encode_batch(self.base_offset, *counts, data, *self.attributes)

    def remove_offsets(self, offsets):
        """Returns a batch with the same range of offsets, as compaction does."""
        batch = copy.copy(self)
        items = self.records.items()
        batch.set_records({i: record for i, record in items if self.base_offset + i not in offsets})
        return batch


class RequestReader(io.BytesIO):
    def read_values(self, layout):
        return struct.unpack(">" + layout, self.read(struct.calcsize(">" + layout)))

    def read_string(self):
        return self.read(max(0, *self.read_values("h"))).decode()

    def read_bytes(self):
        return self.read(max(0, *self.read_values("i")))

    def read_array(self, read_element):
        return [read_element() for _ in range(*self.read_values("i"))]

    def read_varint(self):
        number = shift = 0
        while (byte := self.read(1)[0]) > 0x7F:
            number, shift = number | (byte & 0x7F) << shift, shift + 7
        number |= byte << shift
        return number >> 1 ^ -(number & 1)

    def read_record_field(self):
        size = self.read_varint()
        return None if size < 0 else self.read(size)


def decode_records(batch):
    """Returns the key, the value and the headers of each record of an uncompressed batch."""
    reader, records = RequestReader(batch[BATCH_HEADER_SIZE - 4 :]), []
    for _ in range(*reader.read_values("i")):
        record = RequestReader(reader.read_record_field()[1:])
        record.read_varint()
        record.read_varint()
        key, value = record.read_record_field(), record.read_record_field()
        texts = [record.read_record_field().decode() for _ in range(2 * record.read_varint())]
        records.append((key, value, dict(zip(texts[::2], texts[1::2], strict=True))))
    return records
