# PG9. A value of 16 digits is only tried as an ID

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** The page said "No such trace", though traces had that value. So it did for 32 digits.

**Cause.** The search box took every such word for an ID.

**Fix.** If neither the store nor the streams have that ID, the page searches for it as text, and shows the list if anything matches.

**Cost.** The list comes only after the streams were searched.

**Tests.** In `cargo test -p etg --test program`: `query::search_box::what_is_typed`.

**What remains.** A match that takes over 5 s to find needs a click on the link under "No such trace".
