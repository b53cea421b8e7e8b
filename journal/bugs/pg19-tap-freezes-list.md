# PG19. A tap freezes the list

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** On a touch screen, no new row came after a tap on one.

**Cause.** Lists stand still while `:hover` holds, which a tap leaves true.

**Fix.** All three lists stand still only if the pointer that was used last is a mouse.

**Cost.** None.

**Tests.** In `cargo test -p etg --test program`: `query::search_box::a_tap`.
