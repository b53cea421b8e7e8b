package main

// Faults for the calls that carry receivers' reports, and for a number of shards that changes.

import (
	"fmt"
	"slices"
)

// hideReceivers drops the packets between all receivers and these nodes. Both still reach the bucket, so it may cost nothing.
func hideReceivers(from string, length float64) func(*World) {
	return func(w *World) {
		var pairs [][2]string
		for _, n := range w.who(from) {
			for _, receiver := range w.all("receiver") {
				pairs = append(pairs, [2]string{receiver.ip, n.ip})
				if w.dice(2) == 0 { // otherwise the receiver hears the calls, and only its answers are lost
					pairs = append(pairs, [2]string{n.ip, receiver.ip})
				}
			}
		}
		w.during(Fault{How: "no calls to receivers from the " + from, Effect: Drain}, nil, func() { w.drop(pairs, 1); rest(length); w.drop(pairs, -1) })
	}
}

// supplant starts a further receiver while the newest has a fault. With one ID for all, it wants the same slot.
func supplant(fault func(*World, []*Node)) func(*World) {
	return func(w *World) {
		all := w.all("receiver")
		w.meanwhile(func() { rest(w.between(0, 3)); w.resize("receiver", len(all)+1) })
		fault(w, all[len(all)-1:])
	}
}

// reshard restarts all assemblers with another --min-shards, and causes a fault while the new shards are set up.
func reshard(shards int) func(*World) {
	return func(w *World) {
		assemblers := w.all("assembler")
		w.layout.Lock()
		for _, n := range assemblers {
			if at := slices.Index(n.flags, "--min-shards"); at >= 0 {
				n.flags = n.flags[:at]
			}
			n.flags = append(n.flags, "--min-shards", fmt.Sprint(shards))
		}
		w.layout.Unlock()
		w.kill(assemblers, 0)
		rest(w.between(0.5, 4))
		w.randomFault([]string{"leader", "assembler"})
	}
}
