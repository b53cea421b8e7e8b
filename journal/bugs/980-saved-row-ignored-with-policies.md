# With policies, a held trace is not restored after its plan is lost

**Fixed.** The stand-in for a lost plan admits an error later than that plan did. A rebuilt table therefore takes an older saved copy of the row. With policies it refused such a copy, since that might be of a sampled row.
If a short log had dropped the error span too, the trace had no spans left. Saved rows now name their class.

Test: `listed_again::nor_is_that_held_trace_lost_in_a_store_with_policies`.
