"""What the client raises, apart from the standard library's errors."""

from typing import Self

from .types import OrderAnswer


class Problem(Exception):
    """An error that the node answered. `code` is stable, and `retry_after_s` is set if trying again may help."""

    def __init__(self, status: int, code: str, detail: str, retry_after_s: int | None) -> None:
        super().__init__(f"{detail} ({code})")
        self.status = status
        self.code = code
        self.detail = detail
        self.retry_after_s = retry_after_s

    def __reduce__(self) -> tuple[type[Self], tuple[int, str, str, int | None]]:
        """So that it can pass from one process to another, as in a `multiprocessing.Pool`."""
        return type(self), (self.status, self.code, self.detail, self.retry_after_s)


class Undone(Exception):
    """A repeated order was accepted earlier, and is not known to hold now. `answer` has its receipt."""

    def __init__(self, answer: OrderAnswer) -> None:
        super().__init__(answer)
        self.answer = answer

    def __str__(self) -> str:
        remedy = "send it again later, or to another plant" if self.answer.get("unsure") else "use a new key"
        return f"this is the receipt of an earlier order, and {'; '.join(self.answer['undone'])}: {remedy}"


Outcome = OrderAnswer | Problem | Undone


class SomeFailed(Exception):
    """Some of many orders got an error, or are repeats that no longer hold. `outcomes` has one item for each order."""

    def __init__(self, outcomes: list[Outcome]) -> None:
        super().__init__(outcomes)
        self.outcomes = outcomes

    def __str__(self) -> str:
        failed = [(index, it) for index, it in enumerate(self.outcomes) if isinstance(it, Exception)]
        return f"{len(failed)} of {len(self.outcomes)} orders failed, first the one at index {failed[0][0]}: {failed[0][1]}"
