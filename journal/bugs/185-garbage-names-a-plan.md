# 185. A senseless call made a node exit, saying that the store had lost plans

**Status:** fixed

**How it showed.** `hostile::well_framed_garbage` failed in 5 of 25 runs on a busy machine. Collectors and assemblers exited with "the store has lost plans", although it was intact.

**Cause.** A node learns of the newest plan from the window in a call to index, and looks every 2 s whether the store still has it ([8](08-store-replaced.md)). It believed any message that decoded as such a call, even one that it
then declined. The test mostly ended before the next look.

**Fix.** The window is believed only once the call has yielded a block (`etg/src/node/ending.rs`), so never by an assembler. A caller that knows the store's ID and forges a valid call can still make a collector exit. Checking each
call against the store would cost a request for each, and callers are kept out by [TLS](../../SECURITY.md).

**Cost.** None.

**Tests.** `cargo test -p etg --test program well_framed_garbage`, which now waits for that look.
