# F13. Loosely indented YAML is refused

**Status:** fixed for indentation by spaces. Open for a tab that indents within `[ ]`, and for a comment with no space before it

**Found by** an independent check with files as users write them.

**How it showed.** A list over several lines, whose `]` stood under its key, gave "this is not YAML: invalid indentation". The Collector ran the file.

**Cause.** `saphyr-parser` follows YAML 1.2 strictly. The Collector's parser descends from libyaml, which ignores indentation within brackets and quotes.

| Parser | On 18 small documents |
|---|---|
| `libyaml-safer` 0.3 | Reads all 8 loose forms. But it panics on 3 documents, one of them a block of text without a final newline, and refuses 3 others that the release accepts |
| **`granit-parser` 3.2** | Chosen. Reads 5 of the loose forms, and all that the release accepts |

**Test.** `brackets_and_quotes_may_be_indented_as_loosely_as_in_the_collector` in `policy/tests/policies.rs`.

**What remains.** The two forms above are refused with their line. The test `a_tab_may_indent_within_brackets_and_a_comment_needs_no_space_after_them` is expected to fail.
