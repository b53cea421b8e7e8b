package main

// The judge holds a record against the promises. Every allowance that it makes is named here.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

const (
	margin     = 0.3  // a span this close to the end of a reach or a hold may go either way
	overReach  = 4.0  // the 10 s, less the default reach
	afterFault = 35.0 // the longest wait for a receiver's fault, and after the end of any other
	caughtUp   = 45.0 // the longest that senders are given after no receiver accepted, which makes a wait of 55 s
	noticed    = 6.0  // the 3 s until the status reports a fault, and as much again
	cleared    = 3.0  // the status may go on naming a wait for so long after the traces are out
	retried    = 20.0 // the time that senders may take to time out and retry
	accepts    = 3.0  // for so long after SIGTERM, a receiver that drains must go on accepting
	unready    = 2.6  // the 2 s until a receiver without a log is not ready, and two probes
	starved    = 5.0  // a run in which the check got no CPU for longer than this shows nothing
)

type verdict struct {
	*Record
	findings []Finding
	notes    map[string]int
	waits    map[string]float64 // the longest, by promise
	overruns map[string]overrun // by promise and kind
	printed  map[ID][]Output
	late     map[ID][]Output
	refusals []Fault
	standing []Fault // the times in which no work could be done
	backoffs []backoff
	retries  []Fault  // the times in which senders may be retrying through several faults
	gaps     []string // why the record cannot show that the promises held
}

func (v *verdict) broken(promise, kind, format string, values ...any) {
	v.findings = append(v.findings, Finding{promise, kind, fmt.Sprintf(format, values...)})
}

// An overrun has the longest of the waits in the findings of one kind, and the most by which one has passed its limit.
type overrun struct{ wait, excess float64 }

// waitedTooLong is as broken, for a wait that has passed the limit.
func (v *verdict) waitedTooLong(wait, limit float64, promise, kind, format string, values ...any) {
	known := v.overruns[promise+" "+kind]
	v.overruns[promise+" "+kind] = overrun{max(known.wait, wait), max(known.excess, wait-limit)}
	v.broken(promise, kind, format, values...)
}

func judge(r *Record) *verdict {
	v := &verdict{Record: r, findings: slices.Clone(r.Incidents), notes: map[string]int{}, waits: map[string]float64{}, overruns: map[string]overrun{}, printed: map[ID][]Output{}, late: map[ID][]Output{}}
	if v.judgeRecord(); len(r.Statuses) == 0 {
		return v
	}
	v.judgeRequests()
	v.findStandstills()
	v.findBackoffs()
	v.findRetries()
	v.judgeReads()
	for _, t := range r.Traces {
		v.judgeTrace(t)
	}
	sound := !slices.ContainsFunc(v.findings, func(f Finding) bool {
		return slices.Contains([]string{"R1", "R2", "R3", "R6", "R7", "R8", "R11", "R12"}, f.Promise)
	})
	if sound && v.VerifyCode != 0 && v.VerifyCode != 4 {
		v.broken("R46", "`etg verify` rejects a store in which this check finds no fault", "%s", v.Verified)
	}
	v.judgeStatus()
	v.judgeNodes()
	v.judgeSettings()
	if v.Setup.Forwards {
		v.judgeExport()
	}
	if v.Setup.Exporters > 1 {
		v.judgeHandovers()
	}
	if v.Setup.Counts {
		v.judgeMetrics()
	}
	if v.Setup.Samples {
		v.judgeSampled()
	}
	if v.Setup.Mix["unkept"] > 0 {
		v.judgeLookups()
	}
	if v.Setup.Page {
		v.judgePage()
	}
	v.judgeNewReaders()
	return v
}

// judgeRecord makes sure that there was something to judge.
func (v *verdict) judgeRecord() {
	need := func(is bool, format string, values ...any) {
		if !is {
			v.gaps = append(v.gaps, fmt.Sprintf(format, values...))
		}
	}
	s, sent := v.Setup, 0
	for _, t := range v.Traces {
		if t.Shape != "canary" && len(v.Requests) > 0 && len(v.Requests[t.Spans[0].Request].Tries) > 0 {
			sent++
		}
	}
	need(sent >= 100 && float64(v.Spans) > 0.8*s.Rate*s.Seconds, "only %d spans and %d failing traces were sent", v.Spans, sent)
	need(v.End > s.Seconds && float64(len(v.Statuses)) > s.Seconds/6, "only %d answers of the status in %.0f s", len(v.Statuses), v.End)
	need(len(v.Reads) >= 2, "only %d reads", len(v.Reads))
	need(len(v.Peaks) >= 3 && len(v.Probes) >= s.Receivers, "only %d nodes were weighed, and %d probes answered", len(v.Peaks), len(v.Probes))
	need(s.Calm || len(v.Faults) > 0 || len(v.Settings) > 1, "there was no fault")
	need(s.LogSize == 0 || slices.ContainsFunc(v.LogSizes, func(it LogSize) bool { return it.Bytes > 0 }), "the log's segments were not found")
	need(v.Scenario != "overloaded" || slices.ContainsFunc(v.Requests, func(q *Request) bool { return len(q.Tries) > 1 }), "no request was refused")
	need(s.RetainSize == 0 || v.PartBytes > 0, "the parts were not found")
	need(v.stalled(0, v.End) < starved, "the check got no CPU for %.1f s", v.stalled(0, v.End))
	for _, f := range v.Faults {
		need(!f.Missed, "the fault %v found no process", f)
		for _, node := range f.Nodes {
			if f.silences() && f.To > f.From+4 && strings.HasPrefix(node, "receiver") && !s.SameID {
				need(!v.ready(node, f.To-1), "%s answered during %v", node, f)
			}
		}
	}
}

// silences says whether its nodes answer nobody.
func (f Fault) silences() bool {
	return f.How == "kill" || f.How == "pause" || f.How == "cut from all (both)"
}

// spoilsSome says whether it is a bucket's that lets most requests through.
func (f Fault) spoilsSome() bool {
	return strings.Contains(f.How, "at the bucket") && !strings.Contains(f.How, "(100%)")
}

// ofNodes says whether it harms only the nodes that it names.
func (f Fault) ofNodes() bool {
	return f.How == "kill" || f.How == "pause" || f.How == "stutter" || strings.HasPrefix(f.How, "cut")
}

func (v *verdict) ready(node string, at float64) (is bool) {
	for _, it := range v.Probes {
		if it.Node == node && it.At <= at {
			is = it.Ready
		}
	}
	return is
}

// count gives the number of nodes of a role that were surely listed at that time.
func (v *verdict) count(role string, at float64) int {
	count := map[string]int{"receiver": v.Setup.Receivers, "collector": v.Setup.Collectors, "assembler": v.Setup.Assemblers}[role]
	for _, f := range v.Faults {
		var to int
		var of string
		if fmt.Sscanf(f.How, "resize to %d %s", &to, &of); of == role+"s" && (f.To <= at || f.From <= at && to < count) {
			count = to
		}
	}
	return count
}

// findStandstills finds the times in which the store or all nodes of a role were away. A node is back 5 s after its fault.
func (v *verdict) findStandstills() {
	for _, f := range v.Faults {
		if !f.ofNodes() && f.Effect >= Stop || v.Setup.Up != nil {
			v.standing = append(v.standing, f)
		}
	}
	for _, f := range v.refusals { // those of one receiver are part of its fault
		if !slices.ContainsFunc(v.faults(f.From-afterFault, f.To, OneReceiver), func(it Fault) bool { return it.Effect == OneReceiver }) {
			v.standing = append(v.standing, f)
		}
	}
	for _, role := range []string{"receiver", "collector", "assembler"} {
		open := -1
		for at := 0.0; at < v.End; at += 0.1 {
			faults, left, end := v.faults(at-5, at, Takeover), v.count(role, at), 0.0
			for id := range left {
				own := slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool { return !f.ofNodes() || !slices.Contains(f.Nodes, fmt.Sprint(role, "-", id)) })
				if len(own) > 0 {
					left, end = left-1, max(end, min(at, slices.MaxFunc(own, func(a, b Fault) int { return cmp.Compare(a.To, b.To) }).To))
				}
			}
			if left > 0 {
				open = -1
			} else if open < 0 {
				open, v.standing = len(v.standing), append(v.standing, Fault{From: at - 0.1, To: at, How: "no " + role, Effect: Stop})
			} else {
				v.standing[open].To = max(v.standing[open].To, end)
			}
		}
	}
}

// shutOut says whether no receiver accepted in a standstill. A full log, or a bucket that spoils only some requests, must really have stopped all for 2 s.
func (v *verdict) shutOut(f Fault) bool {
	if f.How == "refusals" && (v.Setup.LogSize > 0 || v.Setup.Cramped) || f.spoilsSome() {
		acks := []float64{f.From, f.To}
		for _, q := range v.Requests {
			if q.Acked > f.From && q.Acked < f.To {
				acks = append(acks, q.Acked)
			}
		}
		slices.Sort(acks)
		for i := 1; i < len(acks); i++ {
			if acks[i]-acks[i-1] >= 2 {
				return true
			}
		}
		return false
	}
	return f.How == "no receiver" || f.Effect == Outage && f.How != "refusals"
}

// findBackoffs notes how long senders may still back off after each time in which no receiver accepted: 7.5 s and 1.5 times its length, and at most 45 s.
// The length includes the 5 s that a node may take to be back, and those earlier faults of receivers from which senders may still be backing off.
func (v *verdict) findBackoffs() {
	for _, f := range v.standing {
		if !v.shutOut(f) {
			continue
		}
		from := f.From
		for before := math.Inf(1); from < before; {
			before = from
			for _, it := range slices.Concat(v.Faults, v.refusals) {
				if (it.hitsReceivers() || it.How == "refusals") && it.To+caughtUp > from {
					from = min(from, it.From)
				}
			}
		}
		v.backoffs = append(v.backoffs, backoff{f, min(caughtUp, 7.5+1.5*(f.To-from+5))})
	}
}

// findRetries notes when a further receiver fails, or all do, or all collectors or assemblers, while senders may still be backing off.
// The documents let traces wait until 45 s after the last such fault. That excuses nothing, and only tells those waits from others.
func (v *verdict) findRetries() {
	left, open, failed := 0.0, -1, map[string]bool{}
	for at := 0.0; at < v.End; at += 0.1 {
		isOut, isBlind, isFurther, isFailing := false, false, false, false
		for _, f := range v.standing {
			if f.From <= at && at <= f.To {
				isOut, isBlind, isFurther = isOut || v.shutOut(f), true, isFurther || left > 0 && at < f.From+0.2
			}
		}
		for _, f := range v.faults(at, at, OneReceiver) {
			for _, node := range f.Nodes {
				if strings.HasPrefix(node, "receiver") {
					failed[node], isFailing, isOut = true, true, isOut || at < f.From+retried
					isFurther = isFurther || len(failed) > 1 && at < f.From+0.2
				}
			}
		}
		if isOut {
			left = caughtUp
		} else if !isBlind {
			left -= 0.1
		}
		if left <= 0 {
			if open = -1; !isFailing {
				clear(failed)
			}
		} else if open >= 0 {
			v.retries[open].To = at
		} else if isFurther {
			open, v.retries = len(v.retries), append(v.retries, Fault{From: at, To: at, How: catchingUp, Effect: Stop})
		}
	}
}

type backoff struct {
	Fault
	length float64
}

// backoffAfter is 0 for any other fault.
func (v *verdict) backoffAfter(f Fault) float64 {
	for _, it := range v.backoffs {
		if it.From == f.From && it.How == f.How {
			return it.length
		}
	}
	return 0
}

// judgeSettings keeps a slow `etg reconfigure` from widening the time in which either setting may apply.
func (v *verdict) judgeSettings() {
	for _, s := range v.Settings[1:] {
		if s.Done-s.From > 10+v.stalled(s.From, s.Done) && len(v.faults(s.From-afterFault, s.Done, Drain)) == 0 {
			v.broken("R29", "`etg reconfigure` took over 10 s with no fault", "from %.1f to %.1f", s.From, s.Done)
		}
	}
}

// faults gives those that were under way at some time in the period.
func (v *verdict) faults(from, to float64, least Effect) (found []Fault) {
	for _, f := range v.Faults {
		if f.From <= to && f.To >= from && f.Effect >= least {
			found = append(found, f)
		}
	}
	return found
}

func (f Fault) hitsReceivers() bool {
	return f.Effect != Drain && slices.ContainsFunc(f.Nodes, func(name string) bool { return strings.HasPrefix(name, "receiver") })
}

func (f Fault) String() string {
	return fmt.Sprintf("%s %s %.1f-%.1f", f.How, strings.Join(f.Nodes, ","), f.From, f.To)
}

// stalled is the time in which the machine gave the check no CPU. A freeze is a fault, and is not counted again.
func (v *verdict) stalled(from, to float64) (sum float64) {
	for _, it := range v.Stalls {
		if !slices.ContainsFunc(v.faults(it[0], it[1], Outage), func(f Fault) bool { return f.Freeze }) {
			sum += max(0, min(to, it[1])-max(from, it[0]))
		}
	}
	return sum
}

func (v *verdict) judgeRequests() {
	// Only a fault may fill the log. It may be refusing for 35 s afterwards, and stays pinned for the retries for 55 s more.
	for _, f := range v.Faults {
		if f.How == stopped && !slices.ContainsFunc(v.faults(f.From-afterFault-caughtUp-10, f.From, OneReceiver), func(it Fault) bool { return it.How != stopped }) {
			v.broken("R22", "the intake stopped at --log-size with no fault", "%v", f)
		}
		if f.How == stopped && v.Setup.LogSize > 0 && !slices.ContainsFunc(v.LogSizes, func(it LogSize) bool {
			return it.At > f.From-10 && it.At < f.From+10 && it.Bytes >= v.Setup.LogSize*4/5
		}) {
			v.broken("R22", "the intake stopped though a fifth of --log-size was free", "%v", f)
		}
	}
	var refused []Try
	for i, q := range v.Requests {
		if q.Acked == 0 && len(q.Tries) > 0 {
			v.broken("R22", "a request was never acknowledged", "request %d, due at %.1f: %+v", i, q.Due, q.Tries[len(q.Tries)-1])
		}
		for _, try := range q.Tries {
			if try.Status == 503 {
				refused = append(refused, try)
			} else if took := try.To - try.From - v.stalled(try.From, try.To); (try.isDropped() || took > 2) && !v.excused(try) {
				kind := "a receiver without a fault held a request for over 2 s"
				if try.isDropped() {
					kind = "a receiver without a fault dropped a request"
				}
				v.waitedTooLong(took, 2, "R22", kind, "at %.1f, receiver %d, %.1f s: %d %s", try.From, try.Receiver, took, try.Status, try.Text)
			}
		}
	}
	slices.SortFunc(refused, func(a, b Try) int { return cmp.Compare(a.To, b.To) })
	for _, try := range refused {
		if last := len(v.refusals) - 1; last >= 0 && try.To < v.refusals[last].To+6 {
			v.refusals[last].To = try.To
		} else {
			v.refusals = append(v.refusals, Fault{From: try.To, To: try.To, How: "refusals", Effect: Outage})
		}
		v.notes["refusals"]++
		if !v.excused(try) {
			v.broken("R22", "a refusal without a cause", "at %.1f by receiver %d: %s", try.To, try.Receiver, try.Text)
		}
	}
}

// isDropped leaves out a try that its own sender has ended, because another on that link had failed. That other one is judged.
func (try Try) isDropped() bool { return try.Status == 0 && try.Text != context.Canceled.Error() }

// excused says whether a receiver had a cause to fail a request: a fault of its own (but not the start of a drain) or of the store in the last 20 s,
// a small log that was not read in the last 35 s, or over 8 MiB in flight.
func (v *verdict) excused(try Try) bool {
	name, small := fmt.Sprint("receiver-", try.Receiver), v.Setup.LogSize > 0 || v.Setup.Disk < 4e9 && !v.Setup.Overdraws
	if small && try.Status == 503 && len(v.faults(try.From-afterFault, try.To, OneReceiver)) > 0 {
		return true
	}
	if try.Status == 503 && v.isStopped(try.To) {
		return true
	}
	for _, f := range v.faults(try.From-retried, try.To, Drain) {
		if f.How == "drain" && try.To < f.From+accepts && (try.Status == 503 || strings.Contains(try.Text, "connection refused")) {
			continue // no balancer can know yet
		}
		if slices.Contains(f.Nodes, name) || !f.ofNodes() && f.Effect == Outage || strings.HasSuffix(f.How, "receivers") {
			return true
		}
	}
	spans := 0
	for _, q := range v.Requests {
		if strings.Contains(try.Text, "memory") && slices.ContainsFunc(q.Tries, func(it Try) bool { return it.Receiver == try.Receiver && it.From <= try.To && it.To >= try.From }) {
			spans += q.Spans
		}
	}
	return spans*400 > 8<<20 || v.stalled(try.From-3, try.To) >= 1
}

// isStopped says whether the intake stood at --log-size, and the status said so within 6 s and the time between two of its answers.
func (v *verdict) isStopped(at float64) bool {
	return slices.ContainsFunc(v.faults(at, at+noticed+2, Outage), func(f Fault) bool { return f.How == stopped })
}

func (v *verdict) judgeReads() {
	failing := map[ID]bool{}
	for _, t := range v.Traces {
		failing[t.ID] = true
	}
	for kind, outputs := range map[string][]Output{"trace": v.Followed, "late record": v.FollowedLate} {
		for _, o := range outputs {
			if kind == "trace" {
				v.printed[o.ID] = append(v.printed[o.ID], o)
			} else {
				v.late[o.ID] = append(v.late[o.ID], o)
			}
			if !failing[o.ID] && !isOdd(o.ID) {
				v.broken("R8", "a "+kind+" without an error", "%x at %.1f", o.ID, o.At)
			}
			if !slices.IsSorted(o.Starts) || o.Mixed {
				v.broken("R5", "a "+kind+" out of order", "%x", o.ID)
			}
		}
	}
	digests := func(outputs []Output) (all []uint64) {
		for _, o := range outputs {
			all = append(all, o.digest())
		}
		return all
	}
	followed, retains := digests(v.Followed), v.Setup.Retain > 0 || v.Setup.RetainSize > 0
	for i, read := range v.Reads {
		isLast, from := i == len(v.Reads)-1, 0
		if retains && len(read.Digests) > 0 {
			from = max(0, slices.Index(followed, read.Digests[0]))
		} else if isLast && v.Setup.Retain > 0 && !read.Failed {
			from = len(followed) // then even the newest trace must have reached its age
		}
		rest := followed[from:]
		for _, it := range read.Digests {
			// Retention may overtake a reader.
			if at := slices.Index(rest, it); at == 0 || at > 0 && retains {
				rest = rest[at+1:]
			} else {
				v.broken("R9", "a read differs from what the follower got", "the read at %.1f, from trace %d on", read.From, len(followed)-len(rest))
				rest = nil
				break
			}
		}
		if len(rest) > 0 && v.Followed[len(followed)-len(rest)].At < read.From && !read.Failed && (isLast || !retains) {
			v.broken("R9", "a read stops before what was output earlier", "the read at %.1f lacks %d traces", read.From, len(rest))
		}
		if from > 0 && v.Setup.RetainSize == 0 && v.Followed[from-1].At > read.To-v.Setup.Retain+overReach && len(v.faults(v.Followed[from-1].At-5, v.Followed[from-1].At, Takeover)) == 0 {
			v.broken("R30", "a trace was deleted before its age", "output at %.1f, gone by %.1f", v.Followed[from-1].At, read.To)
		}
		if isLast && retains {
			v.notes["traces deleted by retention"] = from
			// Only time in which the cluster works counts towards the age.
			if v.Setup.Retain > 0 && from < len(followed) && len(v.faults(v.Followed[from].At, v.End, OneReceiver)) == 0 && v.Followed[from].At < min(read.From-v.Setup.Retain*1.03-10-overReach, v.Followed[len(followed)-1].At-30) {
				v.broken("R30", "a trace was kept beyond its age", "output at %.1f, still there at %.1f", v.Followed[from].At, read.From)
			}
		}
	}
	resumed := map[uint64]bool{}
	for _, it := range v.Resumed {
		resumed[it] = true
	}
	if at := slices.IndexFunc(followed, func(it uint64) bool { return !resumed[it] }); at >= 0 && !retains {
		v.broken("R46", "`etg cat --checkpoint` skipped a trace", "%x", v.Followed[at].ID)
	}
	if limit := v.Setup.RetainSize; limit > 0 && v.PartBytes > 2*limit {
		v.broken("R30", "the parts take over twice --retain-size", "%d of %d bytes", v.PartBytes, limit)
	}
	if late, all := digests(v.Late), digests(v.FollowedLate); len(late) > len(all) || !slices.Equal(late, all[len(all)-len(late):]) || !retains && len(late) != len(all) {
		v.broken("R9", "the late records differ from what their follower got", "%d and %d", len(late), len(all))
	}
	if !retains && !maps.EqualFunc(v.Marks, v.FollowedMarks, slices.Equal) {
		v.broken("R9", "the marks differ from what the follower got", "%d and %d", len(v.Marks), len(v.FollowedMarks))
	}
}

// openEnd says what the chosen spans of a trace visibly lack.
func openEnd(t *Trace, has []bool) bool {
	answers := make([]int, len(t.Spans))
	for i, s := range t.Spans {
		if has[i] && s.Parent >= 0 {
			answers[s.Parent]++
		}
	}
	for i, s := range t.Spans {
		if has[i] && (s.Awaits && answers[i] < max(1, s.Groups) || s.Parent >= 0 && !has[s.Parent] || s.Orphan) {
			return true
		}
	}
	return false
}

// longest is for how long after its first error a trace that keeps growing is held.
func (s Settings) longest() float64 {
	if s.Hold == 0 {
		return 0
	}
	return max(s.Hold, s.Lookback)
}

// gathered gives the spans that the documents promise, if they enter at these times.
func gathered(t *Trace, times []float64, s Settings) []bool {
	has, order, firstError := make([]bool, len(times)), make([]int, len(times)), math.Inf(1)
	for i, span := range t.Spans {
		if order[i] = i; span.Error || span.ByRule {
			firstError = min(firstError, times[i])
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(times[a], times[b]) })
	last := firstError
	for _, i := range order {
		if at := times[i]; at <= firstError {
			has[i] = at > firstError-max(s.Lookback, s.Reach)+margin
		} else if at < firstError+max(s.longest(), s.Reach)-margin && (at < last+s.Reach-margin || at < last+s.Hold-margin && openEnd(t, has)) {
			has[i], last = true, at
		} else {
			break
		}
	}
	return has
}

// settings gives the least and the most of each setting in a period, and those that were in force at its start.
func (v *verdict) settings(from, to float64) (least, most, first Settings) {
	for i, s := range v.Settings {
		if s.Done <= from || i == 0 {
			least, most, first = s, s, s
		} else if s.From <= to {
			least = Settings{0, 0, min(least.Reach, s.Reach), min(least.Lookback, s.Lookback), min(least.Hold, s.Hold), least.Rule && s.Rule}
			most = Settings{0, 0, max(most.Reach, s.Reach), max(most.Lookback, s.Lookback), max(most.Hold, s.Hold), most.Rule || s.Rule}
		}
	}
	return least, most, first
}

// A life is the story of one trace.
type life struct {
	*Trace
	due, acked        []float64
	has               []bool
	marks             []string
	began, firstError float64
	lastAcked, out    float64 // of the spans that it was output with; and when it was printed
	copied            bool    // one of its requests was sent again
	delayed           bool    // a fault held up one of its requests
}

// lacksCallee says whether the trace has a call that got its reply, but has lost its server span, which came before the error. That span is awaited in vain.
func (l *life) lacksCallee() bool {
	for i, s := range l.Spans {
		if !l.has[i] && l.acked[i] < l.firstError && s.Parent >= 0 && l.has[s.Parent] && l.Spans[s.Parent].Replied {
			return true
		}
	}
	return false
}

// age is for how long before its first error was due the spans that it has began. No outage adds to that.
func (l *life) age() float64 {
	began, due := math.Inf(1), math.Inf(1)
	for i, s := range l.Spans {
		if l.has[i] {
			began = min(began, s.Start)
		}
		if s.Error || s.ByRule {
			due = min(due, l.due[i])
		}
	}
	return due - began
}

func (l *life) marked(reason string) bool { return slices.Contains(l.marks, reason) }

func (v *verdict) story(l *life) string {
	var requests []int
	absent := map[int]int{}
	for i, s := range l.Spans {
		if requests = append(requests, s.Request); !l.has[i] {
			absent[s.Request]++
		}
	}
	slices.SortFunc(requests, func(a, b int) int { return cmp.Or(cmp.Compare(v.Requests[a].Acked, v.Requests[b].Acked), a-b) })
	requests = slices.Compact(requests)
	text := fmt.Sprintf("%x (%s): first error at %.1f, out at %.1f %v; requests due>acknowledged:", l.ID, l.Shape, l.firstError, l.out, l.marks)
	for n, i := range requests {
		if q := v.Requests[i]; len(requests) < 10 || n < 3 || n >= len(requests)-4 {
			if text += fmt.Sprintf(" %.1f>%.1f", q.Due, q.Acked); absent[i] > 0 {
				text += fmt.Sprintf("(%d absent)", absent[i])
			}
		}
	}
	return text + fmt.Sprint("; faults: ", v.faults(l.began-60, l.out, Drain))
}

func (v *verdict) judgeTrace(t *Trace) {
	l := &life{Trace: t, marks: v.FollowedMarks[t.ID], has: make([]bool, len(t.Spans)), began: math.Inf(1), firstError: math.Inf(1), out: v.End}
	index, lastError, lastErrorDue := map[uint64]int{}, 0.0, 0.0
	for i, s := range t.Spans {
		q := v.Requests[s.Request]
		acked := cmp.Or(q.Acked, math.Inf(1))
		if q.Copy > 0 { // a copy may overtake a request that is refused
			acked, l.copied = min(acked, cmp.Or(v.Requests[q.Copy].Acked, acked)), true
		}
		index[s.Sum], l.due, l.acked, l.began = i, append(l.due, q.Due), append(l.acked, acked), min(l.began, s.Start)
		if l.delayed = l.delayed || len(q.Tries) > 1 || slices.ContainsFunc(v.faults(q.Due, acked, Drain), Fault.hitsReceivers); s.Error || s.ByRule {
			l.firstError, lastError, lastErrorDue = min(l.firstError, acked), max(lastError, acked), max(lastErrorDue, q.Due)
		}
	}
	outputs := v.printed[t.ID]
	if len(outputs) > 0 {
		l.out = outputs[0].At
	}
	least, most, first := v.settings(l.began, l.out)
	undecided := false
	if at := slices.IndexFunc(t.Spans, func(s Span) bool { return s.ByRule }); at >= 0 {
		// It is indexed within the wait for the trace, or after the fault that holds that up.
		least, most, _ := v.settings(l.due[at], v.deadline(l.acked[at], overReach, 0).at)
		if again := v.Requests[v.Requests[t.Spans[at].Request].Copy]; again != v.Requests[0] && !least.Rule {
			// A copy is indexed by the rules of its own time, and the trace then fails from that time on.
			if _, most, _ := v.settings(again.Due, v.deadline(again.Acked, overReach, 0).at); most.Rule {
				v.notes["not judged for its wait and its spans, as a copy came under another rule"]++
				undecided = true
			}
		}
		if !most.Rule && !undecided && len(outputs) > 0 {
			v.broken("R29", "a trace was output by a rule that was not in force", "%s", v.story(l))
		} else if least.Rule && len(outputs) == 0 {
			v.broken("R29", "a rule in force did not apply", "%s", v.story(l))
		}
		if len(outputs) == 0 {
			return
		}
	}
	if len(outputs) == 0 {
		if !math.IsInf(l.firstError, 1) {
			v.broken("R1", "a failing trace was never output", "%s; %d late records", v.story(l), len(v.late[t.ID]))
		}
		return
	}
	v.notes["traces"]++
	for _, reason := range l.marks {
		v.notes["marked "+reason]++
	}

	// Once retention may have deleted a trace, its spans may come out again.
	remembered := l.out + cmp.Or(v.Setup.Retain, math.Inf(1))
	if v.Setup.RetainSize > 0 && (len(v.Reads) == 0 || !slices.Contains(v.Reads[len(v.Reads)-1].Digests, outputs[0].digest())) {
		remembered = l.out + 30
	}
	anywhere := make([]bool, len(t.Spans))
	for n, o := range slices.Concat(outputs, v.late[t.ID]) {
		if n > 0 && n < len(outputs) && o.At < remembered {
			v.broken("R2", "a trace was output twice", "again at %.1f: %s", o.At, v.story(l))
			continue
		}
		for _, sum := range o.Sums {
			if i, known := index[sum]; !known {
				v.broken("R6", "a span that was never sent", "%s", v.story(l))
			} else if anywhere[i] && o.At < remembered {
				v.broken("R7", "a span was output twice", "again at %.1f: %s", o.At, v.story(l))
			} else if anywhere[i] = true; n == 0 {
				l.has[i], l.lastAcked = true, max(l.lastAcked, min(l.acked[i], l.out))
			}
		}
	}
	if !slices.ContainsFunc(outputs[0].Sums, func(sum uint64) bool { i, known := index[sum]; return !known || t.Spans[i].Error || t.Spans[i].ByRule }) {
		v.broken("R8", "a trace was output without its error", "%s", v.story(l))
	}
	if undecided {
		return
	}

	// What is owed goes by the smallest settings of the trace's time, and by what a small log holds without a fault.
	if v.Setup.LogHolds > 0 {
		least.Lookback = min(least.Lookback, v.Setup.LogHolds)
	}
	byAck, byDue, withoutMark := gathered(t, l.acked, least), gathered(t, l.due, least), gathered(t, l.acked, first)
	var cutShort, byFault, byLoad, unmarkedLoss, lost, surprise bool
	for i, s := range t.Spans {
		if l.has[i] || math.IsInf(l.acked[i], 1) {
			continue
		}
		early := l.acked[i] < l.firstError
		switch {
		case s.Surprise && !byDue[i] && !byAck[i]:
			surprise = true
		case byDue[i] && (l.delayed || byAck[i] && len(v.faults(l.began, l.out, Takeover)) > 0):
			byFault = true
		case byAck[i]:
			cutShort = true
		case withoutMark[i]:
			unmarkedLoss = unmarkedLoss || len(l.marks) == 0
		case byDue[i]:
			byLoad = true
		}
		inLookback := l.acked[i] < lastError+least.Lookback-margin || l.delayed && l.due[i] < lastErrorDue+least.Lookback-margin
		inLookback = inLookback || t.Grows // what it does not get becomes late records for as long as it grows
		lost = lost || !anywhere[i] && (early && (byAck[i] || byDue[i]) || !early && (inLookback || l.acked[i] > s.End+31))
	}
	mark := " (unmarked)"
	if len(l.marks) > 0 {
		mark = " (marked)"
	}
	switch {
	case byFault:
		v.broken("R11", "partial after a fault"+mark, "%s", v.story(l))
	case cutShort:
		v.broken("R3", "partial with no fault"+mark, "%s", v.story(l))
	case unmarkedLoss:
		v.broken("R20", "no mark after a loss by smaller settings or a small log", "%s", v.story(l))
	case byLoad && v.stalled(l.began, l.out) == 0:
		v.broken("R11", "partial because an acknowledgement was slow"+mark, "%s", v.story(l))
	case byLoad:
		v.notes["partial while the check got no CPU"]++
	case surprise:
		v.notes["partial as the documents allow (R4): a span that nothing announced"]++
	case slices.Contains(l.has, false):
		v.notes["partial as the documents allow (R4): beyond the settings"+mark]++
	}
	if lost {
		v.broken("R12", "an acknowledged span is neither in the trace nor in a late record"+mark, "%s", v.story(l))
	}
	v.judgeMarks(l, least, most)
	v.judgeDeclared(l, most.Reach)

	// A trace that lacks an awaited span waits from the end of its hold, which runs from its last span, up to a lookback after its first error.
	from, allowed, hold := l.lastAcked, most.Reach+overReach, 0.0
	if openEnd(t, l.has) || l.marked("hold_expired") || v.mayAwaitCaller(l) {
		hold = most.Hold
		until := min(from+hold, l.firstError+max(hold, most.Lookback))
		if v.mayAwaitCaller(l) && !openEnd(t, l.has) { // it waits no longer once that is learned
			until = min(until, v.callerLearned())
		}
		from = max(from, until)
	}
	limit := v.deadline(from, allowed, hold)
	if v.waits[limit.promise] = max(v.waits[limit.promise], l.out-from); l.out > limit.at+v.stalled(from, l.out) {
		kind := "a trace waited too long"
		if l.out < v.deadline(from, allowed, hold, v.retries...).at+v.stalled(from, l.out) {
			kind += ", for retries that may have met a further fault (the cost of bug 103)"
		}
		v.waitedTooLong(l.out-from, limit.at-from, limit.promise, kind, "%.1f s, where %.1f are allowed: %s", l.out-from, limit.at-from, v.story(l))
	}
}

// mayAwaitCaller says whether a trace has an outside caller that is not known yet: it is not named, and not ten such traces were out 3 s before its error.
func (v *verdict) mayAwaitCaller(l *life) bool {
	return l.Spans[0].Outside && !v.Setup.EdgeNamed && l.firstError <= v.callerLearned()
}

// callerLearned is 3 s after the tenth trace with an outside caller was out.
func (v *verdict) callerLearned() float64 {
	times := slices.Repeat([]float64{math.Inf(1)}, 10)
	for _, t := range v.Traces {
		if out := v.printed[t.ID]; t.Spans[0].Outside && len(out) > 0 {
			times = append(times, out[0].At)
		}
	}
	slices.Sort(times)
	return times[9] + 3
}

// consumerSeemsSilent says whether a trace lacks its message's consumer, ten others were out without theirs, and no consumer had been out for 3 s, even in a late record.
func (v *verdict) consumerSeemsSilent(l *life) bool {
	lacking, lacks := 0, false
	for _, t := range v.Traces {
		sent := slices.IndexFunc(t.Spans, func(s Span) bool { return s.Awaits })
		if t.Shape != "message" || len(v.printed[t.ID]) == 0 {
			continue
		}
		consumer := t.Spans[slices.IndexFunc(t.Spans, func(s Span) bool { return s.Parent == sent })].Sum
		for n, o := range slices.Concat(v.printed[t.ID][:1], v.late[t.ID]) {
			switch has := slices.Contains(o.Sums, consumer); {
			case has && o.At < l.out-3:
				return false
			case !has && n == 0 && t == l.Trace:
				lacks = true
			case !has && n == 0 && o.At < l.out+margin:
				lacking++
			}
		}
	}
	return lacks && lacking >= 10
}

// lookbackAt gives the least lookback between two times. One that was raised grows only as the cluster works.
func (v *verdict) lookbackAt(from, to float64) float64 {
	least := cmp.Or(v.Setup.LogHolds, math.Inf(1))
	for i, s := range v.Settings {
		grown := 0.0
		if i+1 < len(v.Settings) {
			grown = from - v.Settings[i+1].Done
			for _, f := range v.faults(v.Settings[i+1].Done, from, OneReceiver) {
				grown -= f.To - f.From + max(retried, v.backoffAfter(f))
			}
		}
		if s.From <= to {
			least = min(least, s.Lookback+max(0, grown))
		}
	}
	return least
}

// shortened says whether a setting was made smaller between two times.
func (v *verdict) shortened(from, to float64, of func(Settings) float64) bool {
	for i, s := range v.Settings[1:] {
		if s.From <= to && s.Done >= from && of(s) < of(v.Settings[i]) {
			return true
		}
	}
	return false
}

func (v *verdict) judgeMarks(l *life, least, most Settings) {
	longest, behind, lostEarly := 0.0, 0.0, false
	absentFor := 0.0 // how long before the error its oldest absent span came
	for i, s := range l.Spans {
		// A span that was dropped may have come again as a copy.
		q := v.Requests[s.Request]
		longest, lostEarly = max(longest, s.End-s.Start), lostEarly || l.acked[i] < l.firstError && (!l.has[i] || q.Copy > 0 && v.Requests[q.Copy].Sent < l.out)
		if !l.has[i] {
			absentFor = max(absentFor, l.firstError-l.acked[i])
		}
		if s.Error || s.ByRule {
			behind = max(behind, min(l.acked[i], l.out)-s.End)
		}
	}
	// A receiver's fault lasts until it is ready again, and senders have had their time. A pause of up to 2.5 s is none.
	outage := slices.ContainsFunc(slices.Concat(v.faults(l.began-afterFault, l.out, Drain), v.refusals), func(f Fault) bool {
		end := f.To
		for end < f.To+afterFault-retried && slices.ContainsFunc(f.Nodes, func(node string) bool { return strings.HasPrefix(node, "receiver") && !v.ready(node, end) }) {
			end += 0.25
		}
		brief := f.How == "pause" && f.To-f.From <= 2.5 && !slices.ContainsFunc(v.faults(f.From-5, f.To+5, Drain), func(it Fault) bool { return it.From != f.From })
		return (f.hitsReceivers() || f.How == "refusals") && !brief && f.From < l.out && end+retried > l.began
	})
	for _, reason := range l.marks {
		caused := false
		switch reason {
		case "hold_expired":
			caused = openEnd(l.Trace, l.has) || l.lacksCallee() || v.mayAwaitCaller(l) || l.lastAcked+most.Reach+overReach > l.firstError+least.longest() || l.delayed && l.lastAcked+most.Reach+overReach > l.began+least.longest()
		case "not_awaited": // no other endpoint has a parent in some traces and lacks it in most. Under heavy traffic, an outside caller's excuse may be unconfirmed
			caused = l.Spans[0].Orphan || (l.Spans[0].Outside && !v.Setup.EdgeNamed || v.consumerSeemsSilent(l)) && v.Setup.Rate >= 1000
		case "receiver_outage":
			caused = outage || v.stalled(l.began-afterFault, l.out) > 4
		case "lookback_shortened":
			caused = lostEarly && (v.Setup.LogSize > 0 || v.Setup.Disk < 4e9 || v.shortened(0, l.out, func(s Settings) float64 { return s.Lookback }))
		case "reach_shortened":
			caused = v.shortened(l.began, l.out, func(s Settings) float64 { return s.Reach })
		case "began_before_lookback":
			caused = max(longest, absentFor) > v.lookbackAt(l.firstError, l.out)-margin || l.age() > most.Lookback-margin
		case "delivered_late":
			caused = behind > v.lookbackAt(l.firstError, l.out)-most.Reach
		}
		if !caused {
			v.broken("R19", "the mark "+reason+" without its cause", "%s", v.story(l))
		}
	}
	if openEnd(l.Trace, l.has) && len(l.marks) == 0 && least.Hold > 0 {
		v.broken("R20", "an open end and no mark", "%s", v.story(l))
	}
	// Its spans show that it began before the lookback, if one that it has did.
	if absentFor > most.Lookback && len(l.marks) == 0 && l.has[0] && l.Spans[0].Start < l.firstError-most.Lookback-most.Reach {
		v.broken("R20", "no mark, though its root began before the lookback and it lacks spans of that time", "%s", v.story(l))
	}
	// A trace whose reach had passed before a fault was no longer under way, though the fault may hold up its output.
	over := l.lastAcked + most.Reach
	if openEnd(l.Trace, l.has) {
		over = l.out
	}
	// An SDK might have dropped any span that ended in a receiver's fault of 5 s. The faults that are judged have 7 s. R65 forbids that mark for one lost receiver under --sender-retry.
	for _, f := range v.faults(l.began, over, OneReceiver) {
		during := slices.ContainsFunc(l.Spans, func(s Span) bool { return s.End > f.From+1 && s.End < min(f.To-1, f.From+7) })
		if during && (!v.Setup.retriesQuickly() || f.Effect == Outage) && f.hitsReceivers() && (f.silences() || f.NoLog) && !v.Setup.SameID && min(f.To, l.out) > f.From+7 && !l.marked("receiver_outage") {
			v.broken("R20", "no mark receiver_outage, though it was under way in a receiver's fault of 7 s", "%s", v.story(l))
			return
		}
	}
	// The same goes for a request that a receiver's fault held up this long.
	for i, s := range l.Spans {
		q := v.Requests[s.Request]
		long := slices.ContainsFunc(v.faults(q.Sent, q.Sent, OneReceiver), func(f Fault) bool {
			until := l.acked[i]
			if last := len(q.Tries) - 1; v.Setup.Backoff && f.spoilsSome() && last > 0 && q.Tries[last].To < q.Tries[last].From+2 {
				until = q.Tries[last-1].To // the sender's own rest before a try that went through at once
			}
			return f.hitsReceivers() && f.From < over && min(f.To, until) > q.Sent+7
		})
		if long && q.Sent < min(l.out, over) && !l.marked("receiver_outage") {
			v.broken("R20", "no mark receiver_outage, though a receiver's fault held up one of its requests for 7 s", "%s", v.story(l))
			break
		}
	}
}

type deadline struct {
	at      float64
	promise string
}

// deadline says when a trace must be out that could be known whole `allowed` after `from`. An outage uses up no hold.
func (v *verdict) deadline(from, allowed, hold float64, more ...Fault) deadline {
	d := deadline{from + allowed, "R10"}
	if hold > 0 {
		d.promise = "R21"
	}
	faults := slices.Concat(slices.DeleteFunc(slices.Clone(v.Faults), func(f Fault) bool { return !f.ofNodes() && f.Effect >= Stop }), v.standing, more)
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.From, b.From) })
	rank := map[string]int{"R10": 0, "R21": 0, "R16": 1, "R13": 2, "R14": 3, "R15": 4}
	blame := func(promise string) {
		if rank[promise] > rank[d.promise] {
			d.promise = promise
		}
	}
	extra, held := afterFault-10, from
	for _, f := range faults {
		backoff := v.backoffAfter(f)
		if f.From > d.at || f.To+max(afterFault, backoff+10) < from-hold {
			continue
		}
		switch {
		case f.Effect == Drain:
			blame("R16")
		case f.How == catchingUp:
			blame("R15")
			d.at = max(d.at, f.To+allowed)
		case slices.ContainsFunc(v.standing, func(it Fault) bool { return it.From == f.From && it.How == f.How }):
			if blame("R15"); hold > 0 {
				held += f.To - f.From + max(retried, backoff)
			}
			d.at = max(d.at, held+allowed, f.To+allowed+max(extra, backoff))
		case f.hitsReceivers():
			blame("R14")
			d.at = max(d.at, min(held, f.To)+allowed+extra)
			if hold > 0 {
				d.at = max(d.at, held+allowed+extra)
			}
		case len(v.faults(f.From-5, f.To+5, Drain)) == 1:
			blame("R13")
		default: // several nodes are lost together or in a row, and one of each role is left
			blame("R13")
			d.at = max(d.at, min(held, f.To)+allowed+extra)
		}
	}
	return d
}

// The verdict while all nodes of a role are away.
var causes = map[string]string{"collector": "no_collector", "assembler": "no_planner", "receiver": "no_receiver"}

// isCanaryOverdue says whether a trace that was sent after some answer of the status has had its 10 s at that time, and is not out.
func (v *verdict) isCanaryOverdue(at float64) bool {
	for _, s := range v.Statuses {
		if s.Canary >= 0 && s.To+v.Setup.Reach+overReach < at {
			if outputs := v.printed[v.Traces[s.Canary].ID]; len(outputs) == 0 || outputs[0].At > at {
				return true
			}
		}
	}
	return false
}

func (v *verdict) judgeStatus() {
	for i, s := range v.Statuses {
		said := fmt.Sprintf("at %.1f: %s (%s) %v", s.From, s.Verdict.Condition, s.Verdict.Sentence, s.Warnings)
		if s.IsOutdated {
			continue
		}
		if s.Failure != "" || s.Verdict.Condition == "" {
			v.broken("R28", "the status gave no verdict", "at %.1f: %s", s.From, s.Failure)
			continue
		}
		flowing, blind := s.Verdict.Condition == "flowing", slices.Contains([]string{"store_unavailable", "stopped", "no_planner"}, s.Verdict.Condition)
		if s.Verdict.Condition == "halted" && !v.isStopped(s.To) {
			v.broken("R15", "the cluster halted", "%s", said)
		}
		quiet := len(v.faults(s.From-45, s.To, Drain)) == 0 && v.stalled(s.From-15, s.To) < 1 && !slices.ContainsFunc(v.refusals, func(f Fault) bool { return f.From < s.To && f.To > s.From-45 })
		// After no receiver accepted, the status must go on saying that traces wait.
		waiting := slices.ContainsFunc(v.backoffs, func(it backoff) bool { return it.From < s.To && it.To+it.length+20 > s.From })
		// A page without an index is behind until it has read the store.
		waiting = waiting || s.Verdict.Condition == "reader_behind" && strings.HasPrefix(s.Verdict.Sentence, "The index ") && s.To > v.NewPage[0] && s.From < v.NewPage[1]
		// So must it while senders retry through several faults, but only until the traces are out. Their waits are judged by themselves.
		isOfWaits := s.Verdict.Condition == "receiver_outage" || s.Verdict.Condition == "overdue"
		isInRetries := slices.ContainsFunc(v.retries, func(f Fault) bool { return f.From < s.To && s.From < f.To+v.Setup.Reach+overReach })
		waiting = waiting || isOfWaits && isInRetries && v.isCanaryOverdue(s.From-cleared)
		if !flowing && quiet && !waiting && (i == len(v.Statuses)-1 || i > 0 && v.Statuses[i-1].Verdict.Condition != "flowing") {
			v.broken("R28", "an alarm with no fault in the last 45 s", "%s", said)
		}
		if roomy := v.Setup.LogSize == 0 && v.Setup.Disk >= 4e9; quiet && roomy && i > 0 && len(s.Warnings) > 0 && len(v.Statuses[i-1].Warnings) > 0 {
			v.broken("R25", "a warning with no fault in the last 45 s", "%s", said)
		}
		for _, f := range v.faults(s.To, s.To, Takeover) {
			if s.From < f.From+noticed || f.Freeze || v.Setup.SameID && f.hitsReceivers() { // the status knows receivers by their IDs
				continue
			}
			total := f.silences() || f.NoLog
			if flowing && total && f.Effect >= Stop {
				v.broken("R24", "`flowing` while nothing could be output", "%s during %v", said, f)
			} else if flowing && total && len(s.Warnings) == 0 && s.From > f.From+2*noticed {
				v.broken("R25", "`flowing` and no warning while a node was away", "%s during %v", said, f)
			}
			if blind || f.How != "kill" && f.How != "pause" || len(v.faults(s.From-noticed, s.To, Takeover)) > 1 {
				continue
			}
			if cause := causes[strings.Split(f.Nodes[0], "-")[0]]; f.Effect >= Stop && len(f.Nodes) == map[string]int{"no_collector": v.Setup.Collectors, "no_planner": v.Setup.Assemblers, "no_receiver": v.Setup.Receivers}[cause] &&
				s.Verdict.Condition != cause {
				v.broken("R24", "the verdict does not name the cause, "+cause, "%s during %v", said, f)
			}
			for _, it := range s.Receivers {
				if it.State == "accepting" && slices.Contains(f.Nodes, fmt.Sprint("receiver-", it.ID)) {
					v.broken("R25", "a dead receiver is listed as accepting", "%s during %v", said, f)
				}
			}
			for _, it := range s.Nodes {
				if (it.State == "serving" || it.State == "planning") && slices.Contains(f.Nodes, fmt.Sprint(it.Role, "-", it.ID)) {
					v.broken("R25", "a dead node is listed as "+it.State, "%s during %v", said, f)
				}
			}
			// No error that was acknowledged since the collectors went can have been read.
			for _, earlier := range v.Statuses[:i] {
				if f.Effect != Stop || !strings.HasPrefix(f.Nodes[0], "collector") || earlier.Canary < 0 || earlier.From < f.From {
					continue
				}
				if acked := v.Requests[v.Traces[earlier.Canary].Spans[0].Request].Acked; acked > 0 && s.Oldest < s.From-acked-1 {
					v.broken("R27", "the oldest error is older than the status says", "%.1f s, not %.1f, %s", s.From-acked, s.Oldest, said)
				}
				break
			}
		}
		if s.Canary < 0 || !flowing {
			continue
		}
		absent := 0.0 // a warning excuses only the 10 s for an absent receiver
		if len(s.Warnings) > 0 && slices.ContainsFunc(v.faults(s.From-noticed, s.To, OneReceiver), Fault.hitsReceivers) {
			absent = 10
		}
		t := v.Traces[s.Canary]
		if outputs := v.printed[t.ID]; len(outputs) > 0 {
			_, most, _ := v.settings(s.From, outputs[0].At)
			fresh := slices.ContainsFunc(slices.Concat(v.Faults, v.refusals), func(f Fault) bool { return f.From > s.From-noticed && f.From < outputs[0].At })
			if wait := outputs[0].At - s.To - v.stalled(s.To, outputs[0].At); wait > most.Reach+overReach+2+absent && !fresh {
				v.waitedTooLong(wait, most.Reach+overReach+2+absent, "R24", "`flowing`, but a trace sent then was late", "it took %.1f s, %s; faults: %v", wait, said, v.faults(s.From-afterFault, s.To, Drain))
			}
		}
	}
	final, reasons, lateSpans := v.Statuses[len(v.Statuses)-1].Counts, map[string]int{}, 0
	for _, marks := range v.FollowedMarks {
		for _, reason := range marks {
			reasons[reason]++
		}
	}
	for _, o := range v.FollowedLate {
		lateSpans += len(o.Sums)
	}
	maps.DeleteFunc(reasons, func(reason string, count int) bool { return final.Reasons[reason] == count })
	if final.Traces != len(v.Followed) || final.Marked != len(v.FollowedMarks) || len(reasons) > 0 || final.Late != lateSpans || final.Arriving != 0 {
		v.broken("R26", "the last counts are not those of the output", "%+v, but %d traces, %d marked, %d late spans, other reasons %v", final, len(v.Followed), len(v.FollowedMarks), lateSpans, reasons)
	}
}

func (v *verdict) judgeNodes() {
	for _, it := range v.Peaks {
		if v.notes["% of the memory budget"] = max(v.notes["% of the memory budget"], int(100*it.Bytes/it.Budget)); it.Bytes > it.Budget {
			v.broken("R17", "a node passed its budget", "%s had %d of %d bytes", it.Node, it.Bytes, it.Budget)
		}
	}
	ready := v.ready
	for _, f := range v.Faults {
		for _, node := range f.Nodes {
			if at := f.From + 1.5 + v.stalled(f.From, f.From+2); strings.HasPrefix(node, "receiver") && f.How == "drain" && ready(node, f.From) && !slices.ContainsFunc(v.Probes,
				func(it Probe) bool { return it.Node == node && !it.Ready && it.At > f.From && it.At < at }) {
				v.broken("R16", "a receiver was still ready 1.5 s after SIGTERM", "%v", f)
			}
			if !strings.HasPrefix(node, "receiver") || f.Effect == Drain {
				continue
			}
			if at := max(f.From, f.Full) + unready + v.stalled(f.From, f.From+4); f.NoLog && at < f.To && ready(node, at) && ready(node, at+0.3) {
				v.broken("R23", "ready over 2 s after it lost the log", "%s during %v", node, f)
			}
			again := func(it Fault) bool {
				return slices.Contains(it.Nodes, node) || !it.ofNodes() || v.Setup.LogSize > 0 || v.Setup.Cramped
			}
			if at := f.To + afterFault; at < v.End && !slices.ContainsFunc(v.faults(f.To+0.1, at, Drain), again) && !ready(node, at) && !ready(node, at+1) {
				v.broken("R23", "not ready 35 s after a fault", "%s after %v", node, f)
			}
		}
	}
	largest := int64(0)
	for _, it := range v.LogSizes {
		if largest = max(largest, it.Largest); it.Bytes > max(v.Setup.LogSize, it.Limit)*17/16+2*largest*int64(v.Setup.Receivers) {
			v.broken("R31", "the log passed its size", "%d of %d bytes at %.1f, with segments of up to %d", it.Bytes, max(v.Setup.LogSize, it.Limit), it.At, largest)
		}
	}
}

func (v *verdict) promises() (broken []string) {
	for _, f := range v.findings {
		broken = append(broken, f.Promise)
	}
	return byNumber(broken)
}

func (v *verdict) print() int {
	groups := map[string][]string{}
	for _, f := range v.findings {
		groups[f.Promise+" "+f.Kind] = append(groups[f.Promise+" "+f.Kind], f.Example)
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		examples := groups[name]
		if it, is := v.overruns[name]; is {
			name += fmt.Sprintf(" (up to %.0f s, and %.0f s beyond the limit)", math.Ceil(it.wait), math.Ceil(it.excess))
		}
		fmt.Printf("%s: %d\n", name, len(examples))
		for _, at := range slices.Compact([]int{0, len(examples) / 2, len(examples) - 1}) {
			fmt.Printf("    %.700s\n", examples[at])
		}
	}
	var notes, waits []string
	for _, name := range slices.Sorted(maps.Keys(v.notes)) {
		notes = append(notes, fmt.Sprint(v.notes[name], " ", name))
	}
	for _, name := range byNumber(slices.Collect(maps.Keys(v.waits))) {
		waits = append(waits, fmt.Sprintf("%s %.1f s", name, v.waits[name]))
	}
	fmt.Printf("seen: %s; no CPU for %.1f s\n", strings.Join(notes, "; "), v.stalled(0, v.End))
	summary := fmt.Sprintf("%d traces of %d spans sent, %d faults; longest waits: %s", len(v.Followed), v.Spans, len(v.Faults), strings.Join(waits, ", "))
	if len(v.findings) > 0 {
		fmt.Printf("BROKEN %s: %s\n", strings.Join(v.promises(), " "), summary)
		return 1
	}
	if len(v.gaps) > 0 {
		fmt.Println("COULD NOT RUN:", strings.Join(v.gaps, "; "))
		return 2
	}
	fmt.Println("held:", summary)
	return 0
}
