# O5, F9, F14. Patterns in policies are not Go's

**Status:** fixed, in a store of version 14

**Found by** two independent checks that gave the same policies and spans to the Collector.

**How it showed.** `\bVIP\b` missed a Japanese text, and `Handler\<Order\>` matched nothing. `[\w-]{36}` and `[\w-.]` were refused.

**Cause.** Patterns went to the crate `regex` with only their braces translated.

**Fix.** `span/src/go_pattern.rs` translates Go's syntax, and reads bytes that are not UTF-8 as Go does. Policies use it in [their new dialect](po5-conditions-differ-from-the-collector.md), and so does [redaction](po9-redaction-leaves-secrets.md).

**Other options.** No well-kept library was found. `re2` is at 0.0.11 and wraps the C++ library, and `ru-re2` is at 0.1.0 and could not be fetched.

**Cost.** After `etg upgrade`, `\w` in a policy no longer matches letters beyond ASCII. `\pL` does. The generated test showed that `\pL{1,36}` exceeded the limit of 1 MiB on a compiled pattern, so that is now 10 MiB.

**Test.** `a_pattern_finds_what_it_finds_in_go`, and `policies::generated` against the real Collector, which fails without the fix.

**What remains.** Error rules are not the Collector's, and keep the syntax of `regex`. A pattern that takes over 10 MiB when compiled, as hundreds of `\pL` do, is still refused.
