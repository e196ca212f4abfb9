"""What the client sends for what it is given."""

from datetime import UTC, date, datetime
from decimal import Decimal
from enum import Enum, IntEnum
from pathlib import Path
from typing import Any

import pytest

from daybreak import Client
from daybreak.connection import LeaderConnection


class Region(str, Enum):  # noqa: UP042
    NORTH = "north"


class Rate(float, Enum):
    LOW = 0.1


class Size(IntEnum):
    LARGE = 3


class Money(Decimal):
    def __str__(self) -> str:
        return "five euros"


@pytest.fixture
def sent(monkeypatch: pytest.MonkeyPatch) -> dict[str, Any]:
    bodies: dict[str, Any] = {}

    def send(_self: object, _method: str, _path: str, body: dict[str, Any], **_: object) -> object:
        bodies.update(body)
        return {"id": "j1", "team": "default", "state": "waiting", "output": "", "progress": 0}

    monkeypatch.setattr(LeaderConnection, "send", send)
    return bodies


def submit(output: Any = "/out.csv", **options: Any) -> None:
    Client(["http://127.0.0.1:1"], "token").submit("SELECT $p", output=output, **options)


@pytest.mark.parametrize(
    ("value", "text"), [(Region.NORTH, "north"), (Rate.LOW, "0.1"), (Size.LARGE, "3"), (Money("5.00"), "5.00")]
)
def test_a_parameter_is_sent_as_its_value(sent: dict[str, Any], value: object, text: str) -> None:
    submit(parameters={"p": value})
    assert sent["parameters"] == {"p": text}


@pytest.mark.parametrize(
    "value", ["a", 1, 1e22, True, Decimal("1E+3"), date(2026, 1, 2), datetime(2026, 1, 2, 3, 4, tzinfo=UTC)]
)
def test_a_plain_parameter_keeps_the_text_that_its_key_was_first_used_with(sent: dict[str, Any], value: object) -> None:
    submit(parameters={"p": value})
    assert sent["parameters"] == {"p": str(value)}


@pytest.mark.parametrize("location", [Path("s3://lake/x.csv"), "iceberg:file:/tables/x", "s3a:/lake/x"])
def test_a_url_with_one_slash_is_not_taken_for_a_local_path(sent: dict[str, Any], location: object) -> None:
    for options in ({"output": location}, {"tables": {"t": location}}):
        with pytest.raises(ValueError, match="one slash"):
            submit(**options)
    assert not sent


@pytest.mark.parametrize(
    ("given", "path"), [("/sales/*/", "/sales/*/"), ("/sales/*", "/sales/*"), ("/sales/", "/sales")]
)
def test_a_glob_keeps_its_last_slash(sent: dict[str, Any], given: str, path: str) -> None:
    submit(tables={"t": given})
    assert sent["tables"]["t"]["path"] == path
