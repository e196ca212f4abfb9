"""Makes durations of Parquet's intervals, which pyarrow reads as twelve raw bytes, and of their stand-ins."""

import struct
from datetime import timedelta
from importlib import import_module
from typing import Any

MICROSECONDS = "daybreak:microseconds"


def with_durations(table: Any) -> Any:
    """No other value of a result is stored as twelve plain bytes."""
    pa = import_module("pyarrow")
    for i, field in enumerate(table.schema):
        if (wanted := _field(field)) != field:
            values = [_value(value, field.type) for value in table.column(i).to_pylist()]
            table = table.set_column(i, wanted, pa.array(values, wanted.type))
    return table


def _stands_in(kind: Any) -> bool:
    return isinstance(kind, import_module("pyarrow").StructType) and [each.name for each in kind] == [MICROSECONDS]


def _field(field: Any) -> Any:
    pa, kind = import_module("pyarrow"), field.type
    if _stands_in(kind) or kind == pa.binary(12):
        return field.with_type(pa.duration("us"))
    if pa.types.is_map(kind):
        return field.with_type(pa.map_(_field(kind.key_field), _field(kind.item_field)))
    if pa.types.is_list(kind):
        return field.with_type(pa.list_(_field(kind.value_field)))
    if pa.types.is_struct(kind):
        return field.with_type(pa.struct([_field(member) for member in kind]))
    return field


def _value(value: Any, kind: Any) -> Any:
    pa = import_module("pyarrow")
    if value is None:
        return None
    if _stands_in(kind):
        return value[MICROSECONDS]
    if pa.types.is_map(kind):
        return [(_value(key, kind.key_type), _value(item, kind.item_type)) for key, item in value]
    if pa.types.is_list(kind):
        return [_value(item, kind.value_type) for item in value]
    if pa.types.is_struct(kind):
        return {member.name: _value(value[member.name], member.type) for member in kind}
    if kind == pa.binary(12):
        months, days, milliseconds = struct.unpack("<III", value)
        if months:
            raise ValueError("An interval of months is no duration. Cast it to text.")
        return timedelta(days=days, milliseconds=milliseconds)
    return value
