"""Combinators that validate a JSON value and fill in its defaults."""

import json
import math
import re
from collections.abc import Callable
from typing import Any

from .common import BenchError

# Receives a value and its key path; returns the value with defaults. None is a missing value.
Validator = Callable[[Any, str], Any]


def create_error(key: str, value: Any, expected: str) -> BenchError:
    actual = "missing" if value is None else json.dumps(value)[:80]
    return BenchError(f"{key or 'the scenario'} is {actual}, expected {expected}")


def expect_value(is_valid: Callable[[Any], bool], expected: str) -> Validator:
    def validate(value: Any, key: str) -> Any:
        if not is_valid(value):
            raise create_error(key, value, expected)
        return value

    return validate


def expect_number(low: float = 0, high: float = 1e9) -> Validator:
    return expect_value(
        lambda value: type(value) in (int, float) and low <= value <= high,
        f"a number from {low:g} to {high:g}",
    )


def expect_integer(low: int = 0, high: int = 10**9) -> Validator:
    check = expect_value(
        lambda value: type(value) in (int, float) and low <= value <= high and value % 1 == 0,
        f"an integer from {low} to {high}",
    )
    return lambda value, key: int(check(value, key))


def expect_text(pattern: str = "(?s).*", expected: str = "a string") -> Validator:
    return expect_value(
        lambda value: isinstance(value, str) and bool(re.fullmatch(pattern, value)), expected
    )


def expect_choice(*choices: str) -> Validator:
    return expect_value(lambda value: value in choices, "one of " + ", ".join(choices))


def expect_boolean() -> Validator:
    return expect_value(lambda value: isinstance(value, bool), "true or false")


def expect_list(element: Validator, low: int = 0, high: float = math.inf) -> Validator:
    size = f"at least {low}" if high == math.inf else f"{low} to {high}"

    def validate(value: Any, key: str) -> list[Any]:
        if not isinstance(value, list) or not low <= len(value) <= high:
            raise create_error(key, value, f"a list of {size} elements")
        return [element(item, f"{key}[{index}]") for index, item in enumerate(value)]

    return validate


def expect_object(fields: dict[str, Validator]) -> Validator:
    def validate(value: Any, key: str) -> dict[str, Any]:
        if not isinstance(value, dict):
            raise create_error(key, value, "an object")
        prefix = f"{key}." if key else ""
        for name in value:
            if name not in fields:
                known = "one of " + ", ".join(fields) if fields else "no key"
                raise BenchError(f"{prefix}{name} is an unknown key, expected {known}")
        return {name: check(value.get(name), prefix + name) for name, check in fields.items()}

    return validate


def allow_missing(validator: Validator, default: Any = None) -> Validator:
    def validate(value: Any, key: str) -> Any:
        value = default if value is None else value
        return None if value is None else validator(value, key)

    return validate
