# F18. A file of policies in UTF-16 is refused

**Status:** fixed

**Found by** an independent check with files as users write them.

**How it showed.** Windows PowerShell's `>` writes UTF-16. The Collector ran that file, and `etg` said "stream did not contain valid UTF-8".

**Cause.** The file was read as UTF-8.

**Fix.** A byte-order mark selects UTF-16, as YAML prescribes. Nothing is guessed: any other encoding is refused with the advice to save the file as UTF-8.

**Test.** `policies::a_file_in_utf_16_means_the_same_and_any_other_encoding_is_named_as_the_cause`.
