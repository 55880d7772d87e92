"""Conversion of dicts and data frames to the rows of a request."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, Literal, Protocol, runtime_checkable

MAX_EXACT_INTEGER = 2**53


@dataclass(frozen=True)
class SparseRow:
    """Values for input neurons, for a model that is not given by fields."""

    indices: Sequence[int]
    values: Sequence[float]


@runtime_checkable
class DataFrame(Protocol):
    """The part of `pandas.DataFrame` that the client uses."""

    def to_dict(self, orient: Literal["records"], /) -> Any: ...


Row = Mapping[str, Any] | SparseRow
Rows = Row | Iterable[Row] | DataFrame


def iterate_rows(rows: Rows) -> Iterator[Row]:
    if isinstance(rows, Mapping | SparseRow):
        return iter([rows])
    if isinstance(rows, DataFrame):
        return iter(rows.to_dict("records"))
    return iter(rows)


def convert_value(name: str, value: object) -> str | int | float | None:
    """Returns the JSON value of field `name`, or None if `value` is missing."""
    if isinstance(value, str | int) or value is None:
        return value
    if isinstance(value, float):
        if value != value:
            return None
        # pandas turns an integer column with a gap into floats, and category 42.0 is not 42.
        return int(value) if value.is_integer() and abs(value) <= MAX_EXACT_INTEGER else value
    if isinstance(value, Decimal):
        return None if value.is_nan() else str(value)
    value_type = type(value)
    if value_type.__name__ in ("NAType", "NaTType"):
        return None
    numpy_kind = getattr(getattr(value, "dtype", None), "kind", None)
    if numpy_kind in ("b", "i", "u", "f") and hasattr(value, "item"):
        return convert_value(name, float(value.item()) if numpy_kind == "f" else value.item())
    raise TypeError(f"{name!r} has type {value_type.__name__}; expected a str, number or None")


def encode_row(row: Row) -> dict[str, object]:
    if isinstance(row, SparseRow):
        return {
            "indices": [convert_value("indices", index) for index in row.indices],
            "values": [convert_value("values", value) for value in row.values],
        }
    if not isinstance(row, Mapping):
        raise TypeError(f"a row has type {type(row).__name__}; expected a mapping or SparseRow")
    return {name: convert_value(name, value) for name, value in row.items()}


def encode_rows(rows: Rows) -> dict[str, object]:
    """Returns the member of a request body that holds `rows`."""
    row_list = list(iterate_rows(rows))
    are_sparse = {isinstance(row, SparseRow) for row in row_list}
    if len(are_sparse) > 1:
        raise TypeError("rows must be all mappings or all SparseRow")
    return {"inputs" if True in are_sparse else "transactions": list(map(encode_row, row_list))}
