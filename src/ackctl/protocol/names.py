"""The names under which steps, reasons and faults appear in events and files."""

import re


def convert_to_snake_case(class_name: str) -> str:
    return re.sub(r"(?<!^)(?=[A-Z])", "_", class_name).lower()
