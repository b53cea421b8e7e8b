# NT2. A repair deleted a page that it could not rebuild

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** An intact page gave EIO for a while. `etg repair` and `etg accept-gap --dry-run` deleted it for good.

**Cause.** Objects are created only if absent, so damaged pages were deleted first, to make way for their successors.

**Fix.** A page is named by its content, so a repair replaces a damaged one at the moment it has that content again. The part's own object goes once all new pages are stored, and damaged pages that it no longer lists go last.

**Cost.** A repair reads each page that it finds written already.

**Test.** `storage::a_damaged_page_is_kept_until_it_can_be_rebuilt`
