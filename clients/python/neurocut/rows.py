"""Conversion of dicts and data frames to the rows of a request."""

import functools
import json
import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from typing import Any, Literal, Protocol, runtime_checkable

from neurocut.errors import NeurocutError

# From these magnitudes on, several integers round to one float.
FLOAT64_INTEGER_LIMIT = 2**53
NARROW_FLOAT_INTEGER_LIMITS = {"float16": 2**11, "float32": 2**24}
# Values of exactly these types need no conversion. Most values have one, and a call for each takes
# longer than encoding the JSON.
PLAIN_TYPES = frozenset({str, int, bool, type(None)})


@dataclass(frozen=True)
class SparseRow:
    """Values for input neurons, for a model that is not given by fields."""

    indices: Sequence[int]
    values: Sequence[float]


@runtime_checkable
class DataFrame(Protocol):
    """The part of `pandas.DataFrame` that the client uses."""

    def items(self) -> Iterable[tuple[Any, Any]]: ...

    @property
    def columns(self) -> Any: ...

    @property
    def index(self) -> Any: ...


Row = Mapping[str, Any] | SparseRow
Rows = Row | Iterable[Row] | DataFrame
SpellingRule = Literal["verbatim", "versions"]  # The key of `features` that lists a field.


def list_column_values(column: Any) -> list[Any]:
    dtype = column.dtype.categories.dtype if hasattr(column.dtype, "categories") else column.dtype
    if dtype.kind == "M":
        # This is the text of to_csv, which omits the times if all of them are midnight.
        texts = column.astype(dtype).astype(str)
        return [None if is_na else text for text, is_na in zip(texts, column.isna(), strict=True)]
    values: list[Any] = column.tolist()
    scalar_type = dtype.type
    if scalar_type.__name__ not in NARROW_FLOAT_INTEGER_LIMITS:
        return values
    if hasattr(dtype, "fill_value"):
        # to_csv widens a sparse column. A value that may be a rounded id keeps its type.
        limit = NARROW_FLOAT_INTEGER_LIMITS[scalar_type.__name__]
        return [float(value) if abs(value) < limit else value for value in values]
    # tolist widens every float to float64, which hides the precision of its column.
    return [scalar_type(value) if isinstance(value, float) else value for value in values]


def check_padding(name: str, texts: list[Any]) -> None:
    for text in texts:
        if isinstance(text, str) and text != text.strip(" \t"):
            raise NeurocutError(
                "invalid_argument",
                f'field "{name}": {text!r} loses its padding as an unquoted CSV '
                "cell, and keeps it in JSON; convert the column with str.strip() for the first, "
                'or pass astype("string").to_dict("records") for the second, after reset_index() '
                "if the index has a field",
            )


def check_no_fraction(name: str, value: Any) -> None:
    """For a field in which a trailing zero makes another category."""
    if is_float(value) and math.isfinite(value) and not is_integral_float(value):
        raise NeurocutError(
            "invalid_argument",
            f'field "{name}": both versions {value!s} and {value!s}0 become the float {value!s}; '
            f'keep them as text, as with pd.read_csv(dtype={{"{name}": "string"}})',
        )


def format_verbatim_column(name: str, values: list[Any]) -> list[str | None]:
    """Returns the texts of `to_csv`, which writes True and 2.0 where JSON has true and 2."""
    texts = [None if convert_value(name, value) is None else str(value) for value in values]
    present_values = [value for value, text in zip(values, texts, strict=True) if text is not None]
    if 0 < len(present_values) < len(values) and all(map(is_integral_float, present_values)):
        raise NeurocutError(
            "invalid_argument",
            f'verbatim field "{name}": pandas converts integers to floats in a column with a '
            f"missing value, so the category may be {int(present_values[0])} or "
            f'{present_values[0]}; convert the column with astype("Int64") for the first, or '
            'astype("string") for the second',
        )
    for value in present_values:
        check_no_fraction(name, value)
    check_padding(name, texts)
    return texts


def check_noncanonical_column(name: str, values: list[Any]) -> None:
    """A stored model may have learned either spelling of a value: that of to_csv or of JSON."""
    check_padding(name, values)
    for value in values:
        converted = convert_value(name, value)
        if isinstance(converted, int | float) and json.dumps(converted) != str(value):
            raise NeurocutError(
                "invalid_argument",
                f'field "{name}": without canonical_categories, the category is {value!s} in the '
                f"file of to_csv, and {json.dumps(converted)} in JSON; convert the column to "
                "strings with the spelling that the model was trained with",
            )


def is_float(value: Any) -> bool:
    return isinstance(value, float) or type(value).__name__ in NARROW_FLOAT_INTEGER_LIMITS


def is_integral_float(value: Any) -> bool:
    return is_float(value) and float(value).is_integer()


def convert_frame(
    frame: DataFrame,
    has_field: Callable[[str], bool],
    is_verbatim: Callable[[str], bool],
    is_noncanonical: Callable[[str], bool],
) -> list[Row]:
    columns = {name: list_column_values(column) for name, column in frame.items()}
    if len(columns) != len(frame.columns):
        raise ValueError(f"the frame has repeated column names: {list(frame.columns)}")
    index_names = list(frame.index.names)
    for name in index_names:
        if not isinstance(name, str) or name in frame.columns or not has_field(name):
            continue
        if index_names.count(name) > 1:
            raise ValueError(f"the frame has repeated index names: {index_names}")
        columns[name] = list_column_values(frame.index.get_level_values(name))
    for name in filter(is_verbatim, columns):
        columns[name] = format_verbatim_column(name, columns[name])
    for name in filter(is_noncanonical, columns):
        check_noncanonical_column(name, columns[name])
    return [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]


def copy_row(row: Row) -> Row:
    """An iterator may overwrite a row to produce the next one."""
    if isinstance(row, SparseRow):
        return SparseRow(list(row.indices), list(row.values))
    return dict(row.items()) if isinstance(row, Mapping) else row


def iterate_rows(
    rows: Rows,
    has_field: Callable[[str], bool] = lambda _name: False,
    is_verbatim: Callable[[str], bool] = lambda _name: False,
    is_noncanonical: Callable[[str], bool] = lambda _name: False,
) -> Iterator[Row]:
    """A level of a frame's index counts as a column if `has_field` holds for its name."""
    if isinstance(rows, Mapping | SparseRow):
        return iter([rows])
    if isinstance(rows, DataFrame):
        return iter(convert_frame(rows, has_field, is_verbatim, is_noncanonical))
    return map(copy_row, rows)


def is_masked_scalar(value: Any) -> bool:
    is_masked_type = type(value).__name__ in ("MaskedConstant", "MaskedArray")
    return is_masked_type and bool(value.size == 1 and value.mask)


def convert_value(name: str, value: object) -> str | int | float | None:
    """Returns the JSON value of field `name`, or None if `value` is missing."""
    if isinstance(value, str | int) or value is None:
        return value
    if isinstance(value, float):
        if value != value:
            return None
        # pandas turns an integer column with a gap into floats, and 42.0 is not 42 for a model
        # without canonical categories.
        return int(value) if value.is_integer() and abs(value) < FLOAT64_INTEGER_LIMIT else value
    if isinstance(value, Decimal):
        return None if value.is_nan() else str(value)
    value_type = type(value)
    if value_type.__name__ in ("NAType", "NaTType") or is_masked_scalar(value):
        return None
    numpy_kind = getattr(getattr(value, "dtype", None), "kind", None)
    if isinstance(value, date) or (numpy_kind == "M" and value_type.__name__ == "datetime64"):
        return None if value != value else str(value)
    if numpy_kind in ("b", "i", "u", "f") and hasattr(value, "item"):
        return convert_value(name, float(value.item()) if numpy_kind == "f" else value.item())
    raise TypeError(
        f"{name!r} has type {value_type.__name__}; expected a str, number, date, datetime or None"
    )


def convert_weights(weights: Iterable[object]) -> list[object]:
    """Returns JSON values. The gateway refuses None, which stands for a non-finite weight."""
    values = (float(weight) if isinstance(weight, Decimal) else weight for weight in weights)
    converted = (convert_value("weights", value) for value in values)
    return [None if value in (math.inf, -math.inf) else value for value in converted]


def check_float_category(name: str, value: Any, rule: SpellingRule) -> None:
    if rule == "verbatim" and is_integral_float(value):
        raise NeurocutError(
            "invalid_argument",
            f'verbatim field "{name}": the float {value!s} may be the category {int(value)} or '
            f"{value!s}; pass the text that the model was trained with",
        )
    check_no_fraction(name, value)


def convert_field(
    name: str,
    value: Any,
    is_canonical_category: Callable[[str], bool],
    get_spelling_rule: Callable[[str], SpellingRule | None],
) -> object:
    """Like convert_value, but treats a float category as the gateway treats a float tensor."""
    if is_float(value) and (rule := get_spelling_rule(name)):
        check_float_category(name, value, rule)
    converted = convert_value(name, value)
    limit = NARROW_FLOAT_INTEGER_LIMITS.get(type(value).__name__)
    if limit is None or converted is None or not is_canonical_category(name):
        return converted
    if abs(float(value)) >= limit:
        raise NeurocutError(
            "invalid_argument",
            f'field "{name}": the category is a {type(value).__name__} of magnitude {limit} or '
            "more, so it may be an id that has lost digits; keep ids as strings or integers",
        )
    return str(value)


def encode_row(
    row: Row,
    is_canonical_category: Callable[[str], bool],
    get_spelling_rule: Callable[[str], SpellingRule | None],
) -> dict[str, object]:
    if isinstance(row, SparseRow):
        return {
            "indices": [convert_value("indices", index) for index in row.indices],
            "values": [convert_value("values", value) for value in row.values],
        }
    if not isinstance(row, Mapping):
        raise TypeError(f"a row has type {type(row).__name__}; expected a mapping or SparseRow")
    return {
        name: value
        if type(value) in PLAIN_TYPES
        else convert_field(name, value, is_canonical_category, get_spelling_rule)
        for name, value in row.items()
    }


def encode_rows(
    rows: Rows,
    is_canonical_category: Callable[[str], bool] = lambda _name: False,
    get_spelling_rule: Callable[[str], SpellingRule | None] = lambda _name: None,
) -> dict[str, object]:
    """Returns the member of a request body that holds `rows`, or no member if there is no row."""
    row_list = list(iterate_rows(rows))
    if not row_list:
        return {}
    are_sparse = {isinstance(row, SparseRow) for row in row_list}
    if len(are_sparse) > 1:
        raise TypeError("rows must be all mappings or all SparseRow")
    get_cached_rule = functools.cache(get_spelling_rule)
    encoded_rows = [encode_row(row, is_canonical_category, get_cached_rule) for row in row_list]
    return {"inputs" if True in are_sparse else "transactions": encoded_rows}
