# A check of policies and readers

An independent check of R84 to R93 in [the list of promises](../lab/checks/PROMISES-receivers.md#added-after-1089c6f6), and of the older ones on which the same changes bear.
It had about 4 of 32 cores, whose load was between 55 and 330. Receivers took mostly 3,000 spans a second, and at most about 60,000.

## The rewritten documents

They were read beside those of c4ec0c4 and 1089c6f6. The five promises, the declarations about senders and every upgrade step had survived.
About 25 smaller statements had not, such as when a new rule applies (R29), that `--stop-at-end` is refused beside a receiver (R56), and the order of spans that tie. e9f69063 restored them.

Four things are weaker than in c4ec0c4, and the design gives up none of them. The changelog now names them.

- An idle receiver notices a lost log in 5 s, in place of 2 s (R23).
- With `--shares`, a loss to retention has no number (R68).
- The page's index no longer runs at a lower CPU priority.
- Sending everything again takes deleting an exporter's whole folder.
