# The web page

**Problem.** Ten seconds from opening the page to knowing what fails, where and since when, with a trace in sight.

**The first screen takes no click.** A headline says it in words, the top group is chosen, and one of its traces is open
at the span where the failure began. A search form, as Jaeger opens with, asks people what they came to find out.

| Choice | Instead of | Why |
|---|---|---|
| Plain ES modules and CSS, built into the program | A framework and a bundler | `cargo build` stays the whole build. No file has 350 lines |
| Our own page | Jaeger's | It has no groups, evidence or cluster. Its API is served all the same |
| Asking once a second | Events from the server | No state for each viewer, and a slow server is asked less often |
| Only the rows in sight | All rows, or a canvas | 10,000 spans are under 100 rows, and still text |
| Basic authentication | A form and a cookie | Browsers and Grafana have it, and there is no cookie to steal or forge with |

**Calm.** Red is for failures alone. A list does not move under the pointer, the open trace never changes by itself
unless another group starts to surge, and text that has not changed is not redrawn, so it can be selected.

**Hostile spans.** Text enters the page in one function, as text nodes, with control and reordering characters spelled
out. No link leads where a span says. The security policy allows only our files, and requires Trusted Types with no
policy, so Chromium refuses `innerHTML` even to us. A test checks that it does.

## What the screenshots changed

- Hosts whose clocks are 2 s off squeezed a 50 ms trace into the last pixels. Moving spans silently, as Jaeger can, would
  lie about queued calls. So times are shown as sent, and one key lines spans up within their callers.
- The list was in the order of the output, which within a window is by ID, and looked shuffled. Each page is now sorted.
- A sparkline with a bar for each of 150 slots was a smear. It has 26.

Only Chromium is tested.
