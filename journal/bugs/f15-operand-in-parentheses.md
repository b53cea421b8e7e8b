# F15. Parentheses around an OTTL operand are refused

**Status:** fixed

**Found by** an independent check with files as users write them.

**How it showed.** `(end_time - start_time) > Duration("1s")` was refused with the advice to compare the value.

**Cause.** Every `(` was taken to begin a condition.

**Fix.** Parentheses make an operand, on either side of a comparison. A condition is one kind of operand.

**Test.** `an_operand_may_stand_in_parentheses` in `policy/tests/policies.rs`.
