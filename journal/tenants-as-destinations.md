# A tenant is a destination

With `--tenant-header`, any sender can name a tenant that the backend refuses, throttles or never answers. One such tenant delayed all others without end
([CL6](bugs/cl6-one-tenant-holds-up-the-others.md)), starved their retries ([CL1](bugs/cl1-set-aside-traces-starve.md)) and filled the disk ([CL7](bugs/cl7-copies-fill-the-disk.md)).
All three came of one loop, one queue and one rest for all tenants.

## The plan, and why it was changed

The plan was to set a failing tenant's request aside whole and at once, and to keep only places once the copies reach a limit. These options were weighed on paper:

| Option | Why, or why not |
|---|---|
| Copy at once, an object for each tenant and batch | 300 failing tenants make 750 objects a second, and new traces wait for those writes on a bucket |
| Copy at once, one object for all tenants | A tenant that recovers makes the exporter rewrite every object, and one that hangs blocks the others in it |
| Keep the checkpoint behind requests in flight, as without tenants | A request that hangs keeps its batch. At 30 MB a second the memory for batches is full after 2 s, and all tenants wait for the other 28 s |
| Read the store again for each tenant | After an outage, 300 tenants read the same output 300 times |
| **Places first, and copies later** | Chosen |

## The design

Each tenant has a *lane*, with its requests in flight, its rests and a backlog of places in the store. The checkpoint has all of those, also the requests in flight. So it never waits for an answer, and a
failing tenant costs one stretch in the checkpoint and no write. One reading of the store serves every tenant that is owed something in its range.

Requests share one pool of memory. When that runs short, the requests of silent tenants are ended. A reserve for healthy tenants would not do, as a tenant is not known to hang before it does.

Copies are only for retention. Every 5 s a review finds the tenants whose backlog has not shrunk although the backend has since accepted a tenant that keeps up. Their places are copied, and beyond the limit they are *unpinned*.

The hard part is when to unpin, as that can lose traces. After an outage of the whole backend, retention is overdue, and a large tenant is often throttled while small ones are done. Three simpler rules would each have let retention delete that tenant's whole backlog:
that it fails while another is accepted, that the disk is short, or that it has had no acceptance for a minute. So the rule goes by the backlog's trend, and an outage earns each tenant a grace of its own length, up to five minutes.

## Earlier releases

The release of version 15 joins neighbouring stretches in a way that loses spans if they overlap, and those of tenants do. So they are in a field of their own, and `backlog` has one stretch around them all.
Retention reads that as the pin, and an older exporter sends all of it again. Nothing is unpinned before the store has version 16.

## Figures

The waits are those of the healthy tenant, with the default reach of 6 s, on a machine with a load of 60.

| Beside | Before | Now |
|---|---|---|
| 200 traces a second that get 401 | Over 79 s | 8 s |
| 20 traces a second that hang | None in 124 s | 7 s |
| 1,000 traces a second that get 429 | 35 s | 7.3 s |

A backlog of 1.2 million spans of 50 tenants went to a mock over HTTP that answers after 20 ms, at a load of 65. The mock is the limit with tenants. These are single runs, or the range of two.

| | Release of version 15 | Now |
|---|---|---|
| Without the header | 0.7 to 0.8 s, 1.0 s of CPU | 0.7 s, 1.1 to 1.2 s of CPU |
| With it | 6.5 to 7.1 s, 2.4 s of CPU | 6.7 to 7.5 s, 7 s of CPU |
| With it, after 12 s of 503 | 9.8 s, 2.6 s of CPU | 9.1 s, 19 s of CPU |

The CPU goes into rereading, as each reading decodes its part from the start and six pages ahead. At first it was 16 and 26 s, at a third to a half of the old rate (at a load of 200). One late answer made a tenant
owe whatever found the pool short, and a reading took only one batch. Now a tenant with prompt answers waits for the pool, and a shared reading takes up to eight batches.

On a slow bucket, a reading at first returned a single trace, as its half second had passed before the part was open. That time now begins with the first trace.

## Limits

- Over HTTP/2 with TLS, all requests share one connection. Hundreds that hang can use up the streams that the backend allows on it, until they time out. gRPC and HTTP/1 have a connection for each request. This was only read.
- A saturated backend may leave a tenant without an answer for over a second while the pool is short. Its requests are then ended and repeated. In the runs above, up to 0.2% of the spans came twice.
- If no tenant is accepted at all, retention waits, also if the only tenant with traffic is one that the backend will never take.
