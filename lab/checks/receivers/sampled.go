package main

// Traces that policies keep although they have no error.

import (
	"bytes"
	"os"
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
      - {name: noise, type: drop, drop: {drop_sub_policy: [{name: probe, type: string_attribute, string_attribute: {key: app.caller, values: [probe]}}]}}
      - name: quarter
        type: and
        and:
          and_sub_policy:
            - {name: free, type: string_attribute, string_attribute: {key: app.tier, values: [free]}}
            - {name: chance, type: probabilistic, probabilistic: {sampling_percentage: 25}}
`

var sampledMix = Mix{"ordinary": 6, "timeout": 1, "slow leaf": 1, "sampled": 5, "sampled, slow": 3, "sampled, then failing": 2}

var policyMix = Mix{"ordinary": 6, "timeout": 1, "slow leaf": 1, "surprise": 1, "sampled": 4, "sampled, slow": 2, "sampled, then failing": 3,
	"by chance": 8, "by chance, then failing": 3, "dropped": 2, "dropped, healthy": 2, "dropped, second error": 2}

func (t *Trace) isDropped() bool  { return strings.HasPrefix(t.Shape, "dropped") }
func (t *Trace) isByChance() bool { return strings.HasPrefix(t.Shape, "by chance") }

// mayBeAbsent says whether the trace can rightly be in no output.
func (t *Trace) mayBeAbsent() bool {
	return slices.Contains([]string{"by rule", "by chance", "dropped, healthy", "unkept"}, t.Shape)
}

func (t *Trace) isOnlySampled() bool { return t.Shape == "sampled" || t.Shape == "sampled, slow" }

// readSampled makes the last read. One that warns that retention has overtaken it may have holes, and is made again.
func (w *World) readSampled() {
	sampled, warnings, err := w.cat("--class", "sampled")
	if w.log("sampled-read").Write(warnings); w.RetainSampled > 0 && bytes.Contains(warnings, []byte("retention")) {
		sampled, _, err = w.cat("--class", "sampled")
	}
	if err != nil {
		w.incident("R78", "`etg cat --class sampled` failed", err.Error())
	}
	marks := marksIn(must(os.ReadFile(w.log("sampled-follower").Name())))
	w.note(func(r *Record) {
		r.SampledReadAt, r.SampledMarks = now(), marks
		for _, o := range sampled {
			r.SampledRead = append(r.SampledRead, o.digest())
		}
	})
}

func (v *verdict) judgeSampled() {
	outputs, followed := map[ID][]Output{}, []uint64{}
	for _, o := range v.Sampled {
		outputs[o.ID], followed = append(outputs[o.ID], o), append(followed, o.digest())
	}
	if v.Setup.RetainSampled > 0 {
		deleted := max(0, len(followed)-len(v.SampledRead))
		followed = followed[deleted:]
		v.judgeSampledAges(deleted)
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

// judgeSampledAges holds the oldest sampled traces, which the last read lacks, against --retain-sampled.
func (v *verdict) judgeSampledAges(deleted int) {
	if v.notes["sampled traces deleted"] = deleted; deleted == 0 {
		v.broken("R87", "no sampled trace was deleted", "%d are left", len(v.SampledRead))
	} else if o := v.Sampled[deleted-1]; v.SampledReadAt-o.At+overReach < v.Setup.RetainSampled {
		v.broken("R87", "a sampled trace was deleted before its age", "%x, output at %.1f and gone at %.1f", o.ID, o.At, v.SampledReadAt)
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
	case slices.ContainsFunc(own, func(s Span) bool { return s.Error }) || !strings.HasPrefix(t.Shape, "sampled") && !t.isByChance():
		v.broken("R78", "an error trace, or one that no policy keeps, is among the sampled ones", "%s", v.story(l))
	case len(own) < len(slices.DeleteFunc(slices.Clone(t.Spans), func(s Span) bool { return s.Error })):
		v.broken("R78", "a sampled trace is partial", "%s", v.story(l))
	}
}
