# Input that cannot be used

**The problem.** Bugs [503](bugs/503-torn-record.md), [504](bugs/504-skipped-record-marks-nothing.md) and [505](bugs/505-new-file-is-ignored.md): spans were dropped under a green status.
The options below were weighed on paper. Only the chosen ones were built.

## Torn records

| Option | Why, or why not |
|---|---|
| Halt at any malformed record, or at an implausible length | A record with garbage inside a right length, or a valid one of 17 MiB, harms no other, and must stop nothing. And a torn record of 1 MB has a plausible length: the reader would wait for its rest while later records pile up unread |
| Go on at the next valid record unaided | The index would depend on bytes beyond its block, and blocks that are stored would be indexed otherwise than before |
| **Halt if a valid record begins within one that cannot be used** | It is a check beside the index, which runs only for a block that has a defect or is followed by an incomplete record |

A span's attribute may quote a whole record with its length. [The bug's entry](bugs/503-torn-record.md) says how far that can be told from a tear.

An accepted tear keeps one position, and is listed like a lost block. A gap without positions would have marked every later trace of a store whose reach is in lines.

If a record that is torn within its last field is indexed before the next shows the tear, one more record is given up.

## Long records

At first a record of over 16 MiB was skipped, as every buffer from the collector to the exporter is sized for that limit. That lost a Collector's largest batches ([901](bugs/901-long-record-loses-its-spans.md)).

| Option | Why, or why not |
|---|---|
| Halt | Users have no tool to split the record, and one batch would stop a live cluster |
| Make each piece a record of its own | Positions would shift against the other streams for good, which breaks a reach in lines |
| Map the file into memory | Its pages count towards the resident memory |
| **One position and one block, whose pieces are ranges of the file** | Only a collector knows of the pieces. Plans, pulls and parts are as they were |

A pull that takes several replies reads the earlier pieces again for each, so a record of hundreds of megabytes that all fails is slow.

## Skipped records

A record that is cut off, garbled or beyond the limits is
marked by place, as gaps are. Plain text without a trace ID marks nothing, or one stray log line a minute would mark every trace. Malformed *lines* belong to no trace by definition, and mark none.

## Files as people save them

Samples of lines, OTLP JSON, the settings and a Collector's configuration were each saved in 12 to 48 other forms, at 7b795f7b. All gave the same result, a refusal that names the line, or a warning, except for three that were left as they are.
A line's last tag does not match if spaces follow it, as tags may have any bytes. Lines that end in a carriage return alone are one line. And a policy compares text byte for byte, without Unicode's normalisation.

## New files

To take one in like a new partition would change the order of the streams, which is by name, and with a reach in lines its positions would be far behind the others.

At version 15, 94 such variants of lines and of JSON were each put into a Kafka record, and 51 were read as files. None was misread in silence. JSON with a trailing comma, within a list, or with carriage returns alone between its requests is malformed, and reported.
