# Seeds that fail with policies

**Fixed.** In seed 2279000000101, a repair left a sampled trace out, and then blamed the streams. Its trigger was in another damaged part, and no longer in the table's checkpoint. The repair now says that it needs that part.

**Fixed.** In seeds 2288000000101 and 2285000000101, sampled traces taught that a span need not be awaited, and an error trace lost its mark. They now teach only that spans do come.

**Fixed after reading.** A takeover could give a row the trigger of an earlier one that was dropped, or the saved spans of a sampled row that it had replaced. The tests are
`a_takeover_does_not_give_a_row_the_trigger_of_one_that_was_dropped` and `an_error_does_not_get_the_saved_spans_of_the_sampled_row_that_it_has_replaced`. The second fix caused [bug 980](980-saved-row-ignored-with-policies.md).
