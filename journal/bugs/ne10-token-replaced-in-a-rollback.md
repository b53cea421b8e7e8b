# NE10. A token that was replaced during a rollback is refused afterwards

**Status:** fixed

**Found by** an independent check of the fixes of the exporters and `etg cat`.

**How it showed.** Without `--name`, the exporter refused its own checkpoint.

**Cause.** 57fcce70 moves the checkpoints to the new target, and leaves `exports/NAME/target`, which then overruled them.

**Fix.** That object counts only for the URL's query, which the checkpoints lack, and only if it agrees with them in the rest.

**Cost.** Queries are told apart by 16 bits instead of 32.

**Test.** `export::copies::a_token_that_an_earlier_release_has_replaced_needs_no_name`.
