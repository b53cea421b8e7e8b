"""A search for a short text also finds the traces whose IDs have those characters."""

from common import CONTROL, Page, failure, finished_store
from harness import verdict

words = ["timeout", "-timeout"] if CONTROL else ["db", "503", "-db", "-503"]
page = Page(finished_store([failure("shop", "work") for _ in range(2000)]))
found = {it: len(page.search(it)) for it in words}
verdict(
    any(count != (2000 if word[0] == "-" else 0) for word, count in found.items()),
    f"no name, message or value of 2,000 traces has these texts; found: {found}",
)
