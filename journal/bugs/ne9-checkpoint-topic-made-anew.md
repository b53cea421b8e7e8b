# NE9. A checkpoint topic that is made anew by hand does not start the export over

**Status:** open

**Found by** an independent check of the fixes of the exporters and `etg cat`.

**How it showed.** The topic was deleted and created again while no exporter ran. 0 of 100 traces were sent again, and an error was logged. 57fcce70 sends all.

**Cause.** [CO3's fix](co3-checkpoints-on-one-disk.md) takes an empty topic for one that has lost its records. Only the topic's ID tells the two apart, and the exporter does not read it.

**Fix.** None was tried. Another `--checkpoints-topic` sends everything again.

**Test.** NE9 in `lab/checks/tests/connectors`, which is expected to fail.
