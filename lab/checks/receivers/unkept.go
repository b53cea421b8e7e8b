package main

// Healthy traces that nothing keeps, which can still be read from the log of requests.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
)

// A Lookup is what `etg show` or the page gave for a trace whose spans were all acknowledged, and well within the lookback.
type Lookup struct {
	From, To float64
	ID       ID
	State    string // that of `etg show`, or the page's HTTP status
	Lacking  int
}

// lookUpUnkept asks for the newest such trace and the oldest in turn.
func (w *World) lookUpUnkept() {
	for turn := 0; now() < w.Seconds; turn++ {
		rest(5)
		var whole []*Trace
		w.note(func(r *Record) {
			isUnacknowledged := func(s Span) bool { return s.Request < 0 || r.Requests[s.Request].Acked == 0 }
			for _, t := range r.Traces {
				if t.Shape == "unkept" && t.Spans[0].Start > now()-w.Lookback*2/3 && !slices.ContainsFunc(t.Spans, isUnacknowledged) {
					whole = append(whole, t)
				}
			}
		})
		if len(whole) > 0 {
			w.lookUp(whole[turn%2*(len(whole)-1)])
		}
	}
}

func (w *World) lookUp(t *Trace) {
	since := now()
	command := w.etg("show", fmt.Sprintf("%x", t.ID), "--json")
	output, err := command.Output()
	if exit, hasExited := err.(*exec.ExitError); hasExited && w.isOutdated(command.Args[0], lastLine(string(exit.Stderr))) {
		return
	}
	w.log("show").Write(output)
	var answer struct{ State string }
	json.Unmarshal(output, &answer)
	w.noteLookup(t, since, answer.State, output)
	if since = now(); w.Page {
		var reply json.RawMessage
		status := askPage(fmt.Sprintf("/api/etg/recent/%x", t.ID), &reply)
		w.noteLookup(t, since, fmt.Sprint(status), reply)
	}
}

func (w *World) noteLookup(t *Trace, since float64, state string, output []byte) {
	l := Lookup{From: since, To: now(), ID: t.ID, State: state}
	for _, s := range t.Spans {
		if !bytes.Contains(output, fmt.Appendf(nil, "%016x", s.ID)) {
			l.Lacking++
		}
	}
	w.note(func(r *Record) { r.Lookups = append(r.Lookups, l) })
}

func (v *verdict) judgeLookups() {
	if v.notes["healthy traces looked up"] = len(v.Lookups); len(v.Lookups) < 5 {
		v.gaps = append(v.gaps, "hardly any healthy trace was looked up")
	}
	for _, l := range v.Lookups {
		if l.Lacking > 0 || !slices.Contains([]string{"healthy", "healthy_so_far", "200"}, l.State) {
			v.broken("R88", "a healthy trace within the lookback is not drawn whole", "%x from %.1f to %.1f: %q, without %d spans", l.ID, l.From, l.To, l.State, l.Lacking)
		}
	}
}
