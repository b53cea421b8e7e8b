# FD10. Tempo and Mimir never accept an encoded tenant

**Status:** fixed

**Found by** an independent check of public bug reports and specifications.

**How it showed.** A mock of their rule took one tenant of four. `review/login`, `load test` and `qualität` were retried for ever.

**Cause.** They take only letters, digits and `!-_.*'()`, up to 150 bytes. The header had other ASCII as it was, and the rest with `%`.

**Fix.** Every other byte, and `!` itself, is written as `!2F` and the like. A longer value is cut and ends in a hash.

**Cost.** A backend that took such names sees new ones, such as `load!20test`.

**Tests.** The tests of `tenant_header` in `etg-export`.
