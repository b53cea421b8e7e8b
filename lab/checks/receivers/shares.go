package main

// Several exporters that divide the work with --shares.

import (
	"fmt"
	"slices"
	"syscall"
)

const handedOver = 15.0 // three times the "about 5 s" in which the others take over from a lost exporter

// loseExporter kills or pauses one of them. The output owes nothing to that, so it is not recorded as a fault.
func loseExporter(w *World) {
	number := w.dice(w.Exporters)
	w.loseReader(&w.backend.exporters[number], fmt.Sprint("exporter-", number))
}

// raiseShares restarts one exporter after the other with that number.
func raiseShares(shares int64) func(*World) {
	return func(w *World) {
		w.say("--shares %d", shares)
		w.backend.shares.Store(shares)
		for number := range w.Exporters {
			w.backend.exporters[number].signal(syscall.SIGKILL)
			rest(4)
		}
	}
}

// judgeHandovers holds each trace to a time, unless the backend or the store had a fault.
func (v *verdict) judgeHandovers() {
	arrived := map[uint64]float64{}
	for i, sum := range slices.Backward(v.Exported) {
		arrived[sum] = v.ExportedAt[i]
	}
	// The limit may leave a sampled trace out, and pass it once it has failed.
	sampled := slices.DeleteFunc(slices.Clone(v.Sampled), func(o Output) bool { return v.Setup.ExportLimit > 0 && v.printed[o.ID] != nil })
	for _, o := range slices.Concat(v.Followed, sampled) {
		last := 0.0
		for _, sum := range o.Sums {
			last = max(last, arrived[sum])
		}
		if slices.ContainsFunc(v.faults(o.At-2*afterFault, last, Drain), func(f Fault) bool { return !f.ofNodes() && (f.Effect == Outage || f.How == backendAway) }) {
			continue
		}
		lag := last - o.At - v.stalled(o.At, last)
		if v.waits["R75"] = max(v.waits["R75"], lag); lag > handedOver {
			v.broken("R75", "a trace reached the backend late, though an exporter was left", "%x, output at %.1f, took %.1f s", o.ID, o.At, lag)
		}
	}
}
