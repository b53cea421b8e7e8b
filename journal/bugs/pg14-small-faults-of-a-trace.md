# PG12, PG14. Small faults in reading a trace

**Status:** fixed

**Found by** an independent check of the page in a browser.

| How it showed | Cause and fix |
|---|---|
| The badge of an unkept trace did nothing | It has no evidence, so it is no button now |
| Its download failed in silence after the lookback | It was a plain link. The page fetches it, and says why that fails |
| A growing trace jumped back to its chosen span | The waterfall is made anew, and now takes over the scrolling, folds and zoom |
| "Find a span" missed events. A scope's name and a message of a status that is no error were not shown | They were left out, or not sent |
| A value's line break was shown as `\u{d}`, and lost in the search box | The box holds one line, and now has signs for breaks |
| "Failed to fetch" stayed | Only a trace that was shown was refreshed |
| An ID with a slash after it found nothing | The box and the route accept one |
| Tab skipped the lists, and arrows only scrolled a narrow window | Lists take the focus, and then the arrows |

**Tests.** `query::reading_a_trace` and `an_unkept_trace_offers_no_evidence_and_says_when_its_download_fails`, in Chromium.
