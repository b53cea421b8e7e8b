# US11. The tree of `etg cat` alters messages and URLs

**Status:** fixed

**Found by** an independent check of the commands.

**How it showed.** `?a=1&b=2` was drawn as `?a=1%26b=2`.

**Cause.** The tree is drawn from each span's line, in which separators are percent-encoded.

**Fix.** The tree's lines encode `%` too, and each field is decoded when it is drawn. Decoding the usual line would have altered a URL that really has `%26`.

**Tests.** `program`: `cat_text::the_tree_keeps_separators_and_percent_signs_in_otlp_spans`.
