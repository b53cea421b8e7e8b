package main

// What reaches the backend under policies and --export-limit. backend.go demands that each trace there is whole.

import (
	"math"
	"slices"
	"strings"
)

const quarter = "ot=th:c" // the `tracestate` of a trace that was kept with a probability of 25%

// judgeThresholds demands the probability on exactly the traces that were kept by chance. One that fails later may have it on its first spans.
// --export-limit draws too, so it may lower any trace's probability, but for all of its spans alike.
func (v *verdict) judgeThresholds() {
	exported, stored, drawn, kept := v.arrivals(), v.exportable(), 0.0, 0.0
	for _, t := range v.Traces {
		if t.Shape == "by chance" {
			drawn, kept = drawn+1, kept+float64(min(1, len(stored[t.ID])))
		}
		for _, s := range t.Spans {
			state, must, may := v.Thresholds[s.Sum], t.Shape == "by chance", t.isByChance() && !s.Error
			isRight := state == "" && !must || state == quarter && may
			if isLater := s.Start > t.Spans[0].Start+4; v.Setup.ExportLimit > 0 {
				isRight = (state == "" || strings.HasPrefix(state, "ot=th:")) && (state >= quarter || !must) && (isLater || state == v.Thresholds[t.Spans[0].Sum])
			}
			if exported[s.Sum] > 0 && !isRight {
				v.broken("R85", "a span has the wrong `tracestate`", "%q in %x (%s)", state, t.ID, t.Shape)
				break
			}
		}
	}
	if deviation := math.Sqrt(drawn * 3 / 16); math.Abs(kept-drawn/4) > 5*deviation {
		v.broken("R85", "the share that chance has kept is not a quarter", "%.0f of %.0f", kept, drawn)
	}
}

// judgeRepeats demands each span once, if no fault has touched the only exporter, its store or its backend.
func (v *verdict) judgeRepeats() {
	isTouched := slices.ContainsFunc(v.Faults, func(f Fault) bool { return f.How == backendAway || !f.ofNodes() && f.Effect >= Stop })
	if repeats := len(v.Exported) - len(v.arrivals()); repeats > 0 && v.Setup.Exporters <= 1 && !isTouched {
		v.broken("R84", "spans reached the backend twice, with no fault of the export", "%d", repeats)
	}
}

// judgeLimit needs traffic that asks for more than the limit for as long as new traces begin.
func (v *verdict) judgeLimit() {
	exported, limit, lastAcked := v.arrivals(), float64(v.Setup.ExportLimit), 0.0
	for _, t := range v.Traces {
		for _, s := range t.Spans {
			lastAcked = max(lastAcked, v.Requests[s.Request].Acked)
		}
		if t.Shape == "rare failure" && exported[t.Spans[0].Sum] == 0 {
			v.broken("R86", "a rare failure was left out", "%x, of %d spans, begun at %.1f", t.ID, len(t.Spans), t.Spans[0].Start)
		}
	}
	if passed := float64(len(exported)); passed > limit*(lastAcked+2) {
		v.broken("R86", "more spans passed than the limit allows", "%.0f in %.0f s", passed, lastAcked)
	} else if passed < limit*v.Setup.Seconds/2 {
		v.broken("R86", "under half of the limit was used", "%.0f in %.0f s", passed, v.Setup.Seconds)
	}
}
