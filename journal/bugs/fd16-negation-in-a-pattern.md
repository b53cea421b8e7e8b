# FD16. `[^d]` reads just the files that a shell leaves out

**Status:** fixed.

**Found by** an independent check against reports from the field.

**How it showed.** `--streams 'spans/[^d]*.log'` read only `debug.log`, in silence.

**Cause.** The library for patterns knows only `[!d]`.

**Fix.** The flag is refused, and names the other form. To read it as a shell does would change the files of stores that have such a pattern.

**Cost.** Such a store must be given its folder alone.

**Test.** `program::rotation::a_mistake_in_a_pattern_is_named`.
