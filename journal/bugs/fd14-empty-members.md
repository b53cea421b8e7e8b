# FD14. An empty member of Google's external account was taken for a URL

**Status:** fixed

**Found by** an independent check against public bug reports and specifications.

**How it showed.** With `"service_account_impersonation_url": ""`, no token could be exchanged.

**Cause.** An empty text counted as present.

**Fix.** Every optional text of that file counts as absent if it is empty.

**Test.** `credentials::the_token_of_an_external_account_is_exchanged_for_one_of_googles`.
