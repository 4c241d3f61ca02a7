"""Formats a measured value so that a breach of its limit is visible."""

MAX_DIGIT_COUNT = 17  # It tells any two floats apart.


def format_against_limit(value: float, limit: float, template: str, min_digit_count: int) -> str:
    """Return `value` in `template`, with the least precision `digits` that tells it from a different `limit`."""
    for digit_count in range(min_digit_count, MAX_DIGIT_COUNT + 1):
        text = template.format(value, digits=digit_count)
        if value == limit or text != template.format(limit, digits=digit_count):
            break
    return text
