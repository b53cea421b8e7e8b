package main

// Traces that policies keep although they have no error.

import (
	"slices"
	"strings"
)

// Healthy traces take under half a second, and have no such attribute.
const policies = `processors:
  tail_sampling:
    decision_wait: 30s
    policies:
      - {name: risky, type: numeric_attribute, numeric_attribute: {key: app.risk, min_value: 90, max_value: 100}}
      - {name: slow, type: latency, latency: {threshold_ms: 800}}
`

var sampledMix = Mix{"ordinary": 6, "timeout": 1, "slow leaf": 1, "sampled": 5, "sampled, slow": 3, "sampled, then failing": 2}

func (t *Trace) isOnlySampled() bool { return t.Shape == "sampled" || t.Shape == "sampled, slow" }

func (v *verdict) judgeSampled() {
	outputs, followed := map[ID][]Output{}, []uint64{}
	for _, o := range v.Sampled {
		outputs[o.ID], followed = append(outputs[o.ID], o), append(followed, o.digest())
	}
	if !slices.Equal(followed, v.SampledRead) {
		v.broken("R78", "a read of the sampled traces differs from what their follower got", "%d and %d traces", len(v.SampledRead), len(followed))
	}
	for _, t := range v.Traces {
		v.judgeSample(t, outputs[t.ID])
		delete(outputs, t.ID)
	}
	for id := range outputs {
		v.broken("R78", "a trace that no policy keeps", "%x", id)
	}
}

func (v *verdict) judgeSample(t *Trace, outputs []Output) {
	l := &life{Trace: t, has: make([]bool, len(t.Spans)), began: t.Spans[0].Start, out: t.Spans[0].Start + 20}
	if len(outputs) == 0 {
		if t.isOnlySampled() {
			v.broken("R78", "a trace that a policy keeps was never output", "%s", v.story(l))
		}
		return
	}
	o := outputs[0]
	for i, s := range t.Spans {
		l.has[i] = slices.Contains(o.Sums, s.Sum)
	}
	l.out = o.At
	v.notes["sampled traces"]++
	switch own := spansIn(t, outputs); {
	case len(outputs) > 1:
		v.broken("R78", "a sampled trace was output twice", "%s", v.story(l))
	case len(own) != len(o.Sums) || !slices.IsSorted(o.Starts):
		v.broken("R78", "a sampled trace has a span that is foreign, doubled or out of order", "%s", v.story(l))
	case slices.ContainsFunc(own, func(s Span) bool { return s.Error }) || !strings.HasPrefix(t.Shape, "sampled"):
		v.broken("R78", "an error trace is among the sampled ones", "%s", v.story(l))
	case len(own) < len(slices.DeleteFunc(slices.Clone(t.Spans), func(s Span) bool { return s.Error })):
		v.broken("R78", "a sampled trace is partial", "%s", v.story(l))
	}
}
