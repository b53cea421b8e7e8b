# NE3. An exporter for another tenant took a migrated checkpoint

**Status:** fixed

**Found by** an independent check of the fixes of the operator's tools.

**How it showed.** After `etg migrate`, an exporter with the same host, another tenant's header and no `--name` left out 490 of 950 spans, without a message.

**Cause.** Old stores did not record an export's target, so the migrated checkpoint fitted every target of the host.

**Fix.** An exporter goes on from a migrated checkpoint only with `--name`, and otherwise starts from the oldest trace. A refusal would have stopped every export that has the default name.

**Cost.** Without `--name` the same tenant gets the retained traces again, as with 57fcce70.

**What remains.** `etg up --forward-to` always gives its exporter a name, so that goes on whatever its headers are.

**Test.** `migrate::an_exporter_without_a_name_takes_no_old_checkpoint`
