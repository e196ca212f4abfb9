"""Reads manifests, with none of Daybreak's or Iceberg's code."""

import io
import json
import struct
import zlib
from typing import Any

from pool import Json


def avro_records(data: bytes) -> list[Json]:
    def number(stream: io.BytesIO) -> int:
        total = shift = 0
        while True:
            byte = stream.read(1)[0]
            total, shift = total | (byte & 127) << shift, shift + 7
            if byte < 128:
                return total >> 1 ^ -(total & 1)

    def value(stream: io.BytesIO, schema: Any) -> Any:
        if isinstance(schema, list):
            return value(stream, schema[number(stream)])
        match kind := schema["type"] if isinstance(schema, dict) else schema:
            case "null":
                return None
            case "boolean":
                return stream.read(1) != b"\0"
            case "int" | "long":
                return number(stream)
            case "double":
                return struct.unpack("<d", stream.read(8))[0]
            case "bytes":
                return stream.read(number(stream))
            case "string":
                return stream.read(number(stream)).decode()
            case "record":
                return {each["name"]: value(stream, each["type"]) for each in schema["fields"]}
            case "array" | "map":
                items = []
                while count := number(stream):
                    if count < 0:
                        number(stream)
                    for _ in range(abs(count)):
                        items.append(
                            value(stream, schema["items"])
                            if kind == "array"
                            else (value(stream, "string"), value(stream, schema["values"]))
                        )
                return items
        raise ValueError(f"Avro's {kind} is not read")

    file = io.BytesIO(data[4:])
    header, records = dict(value(file, {"type": "map", "values": "bytes"})), []
    schema = json.loads(header["avro.schema"])
    while file.read(16) and file.tell() < len(data) - 4:
        count, block = number(file), value(file, "bytes")
        stream = io.BytesIO(zlib.decompress(block, -15) if header.get("avro.codec") == b"deflate" else block)
        records += [value(stream, schema) for _ in range(count)]
    return records
