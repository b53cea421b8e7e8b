package main

// The page's server: what it answers for single traces while nodes fail, and what it lists, counts and finds at the end.

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	pageAddress = "127.0.0.1:22687"
	pageLag     = 10.0 // for so long after a trace was output, a running server may not know it yet
	searched    = 11   // the service that the last search asks for
)

// An Answer is that of Jaeger's API for one trace.
type Answer struct {
	From, To float64
	Started  float64 // when that server had been started
	ID       ID
	Status   int
	Spans    []uint64 // their IDs
	Warnings string
	IsLast   bool // all had been output, and the server had had its time
}

// A Survey is what the server says of the whole store at the end.
type Survey struct {
	Listed, Found []ID
	All           []ID // with policies: the list of every class
	Grouped       int
}

func (w *World) servePage() {
	words := func(address, index string) func() []string {
		words := []string{"query", "--listen", address, "--index", index, "--memory", "256MiB"}
		if w.Divided {
			words = append(words, "--divide-indexing")
		}
		return func() []string { return slices.Clone(words) }
	}
	if w.Divided {
		go w.keepRunning(&w.otherPage, "other-page", "R89", words("127.0.0.1:22688", "/run/other-index"))
	}
	w.keepRunning(&w.page, "page", "R76", words(pageAddress, "/run/index"))
}

// loseOtherPage kills or pauses the server that is never asked, which may cost the other's answers nothing.
func loseOtherPage(w *World) { w.loseReader(&w.otherPage, "the other page") }

// killPage brings the server back with an index that is "kept", "empty" or "old". The old one is that of its first kill.
func killPage(index string) func(*World) {
	return func(w *World) {
		w.say("the page is killed, and its index is %s", index)
		w.page.stayDown(func() {
			rest(1)
			shell("test -d /run/index.old || cp -a /run/index /run/index.old")
			if index != "kept" {
				check(os.RemoveAll("/run/index"))
			}
			if index == "old" {
				shell("cp -a /run/index.old /run/index")
			}
		})
	}
}

func askPage(path string, reply any) int {
	response, err := (&http.Client{Timeout: 20 * time.Second}).Get("http://" + pageAddress + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if response.StatusCode == 200 && reply != nil && json.NewDecoder(response.Body).Decode(reply) != nil {
		return 0
	}
	return response.StatusCode
}

func (w *World) askFor(id ID, isLast bool) {
	var reply struct {
		Data []struct {
			Spans    []struct{ SpanID string }
			Warnings []string
		}
	}
	a := Answer{From: now(), Started: w.page.startedAt(), ID: id, IsLast: isLast}
	a.Status = askPage(fmt.Sprintf("/api/traces/%x", id), &reply)
	a.To = now()
	for _, trace := range reply.Data {
		a.Warnings += strings.Join(trace.Warnings, " ")
		for _, it := range trace.Spans {
			a.Spans = append(a.Spans, must(strconv.ParseUint(it.SpanID, 16, 64)))
		}
	}
	w.note(func(r *Record) { r.Answers = append(r.Answers, a) })
}

// watchPage asks for traces of any age, for those that have just been output, and for those that may be held.
func (w *World) watchPage() {
	for ; !w.closing.Load(); rest(0.2) {
		var ids []ID
		w.note(func(r *Record) {
			if out, all := len(r.Followed), len(r.Traces); out > 0 {
				ids = []ID{r.Followed[rand.IntN(out)].ID, r.Followed[out-1-rand.IntN(min(out, 400))].ID, r.Traces[all-1-rand.IntN(min(all, 600))].ID}
			}
		})
		for _, id := range ids {
			w.askFor(id, false)
		}
	}
}

func (w *World) listPage(key, value string) (ids []ID) {
	for query := (url.Values{key: {value}, "limit": {"200"}}); ; {
		var reply struct {
			Traces []struct{ ID string }
			Next   *string
		}
		if status := askPage("/api/etg/traces?"+query.Encode(), &reply); status != 200 {
			w.incident("R77", "a list failed", fmt.Sprint("status ", status, " for ", query))
		}
		for _, it := range reply.Traces {
			ids = append(ids, ID(must(hex.DecodeString(fmt.Sprintf("%032s", it.ID)))))
		}
		if reply.Next == nil {
			return ids
		}
		query.Set("before", *reply.Next)
	}
}

// surveyPage asks the running server, and then a new one without an index.
func (w *World) surveyPage() {
	for _, isNew := range []bool{false, true} {
		since := now()
		if isNew {
			killPage("empty")(w)
		}
		for until := now() + 120; askPage("/readyz", nil) != 200 && now() < until; {
			rest(0.5)
		}
		if rest(pageLag); isNew {
			w.note(func(r *Record) { r.NewPage = [2]float64{since, now()} })
		}
		var reply struct {
			Counts     []int
			GroupCount int `json:"group_count"`
			Groups     []struct {
				ID     uint64
				Traces int
				Class  string
			}
		}
		askPage("/api/etg/groups?seconds=3600", &reply)
		s := Survey{Listed: w.listPage("q", ""), Found: w.listPage("q", fmt.Sprint("service:service-", searched))}
		if w.Samples {
			s.All = w.listPage("class", "all")
		}
		for _, it := range reply.Groups {
			if it.Class != "dropped" {
				s.Grouped += it.Traces
			}
		}
		if len(reply.Groups) < reply.GroupCount { // only the most urgent are listed, but the plot counts them all
			s.Grouped = 0
			for _, count := range reply.Counts {
				s.Grouped += count
			}
			for _, it := range reply.Groups {
				if it.Class == "dropped" {
					continue
				}
				if listed := len(w.listPage("group", fmt.Sprint(it.ID))); listed != it.Traces {
					w.incident("R77", "a group's count differs from its list", fmt.Sprint(it.Traces, " and ", listed, " in group ", it.ID))
				}
			}
		}
		w.note(func(r *Record) { r.Surveys = append(r.Surveys, s) })
		for _, at := range rand.Perm(len(s.Listed))[:min(100, len(s.Listed))] {
			w.askFor(s.Listed[at], true)
		}
	}
}

// spansIn gives those of a trace's spans that are in the outputs.
func spansIn(t *Trace, outputs []Output) []Span {
	return slices.DeleteFunc(slices.Clone(t.Spans), func(s Span) bool {
		return !slices.ContainsFunc(outputs, func(o Output) bool { return slices.Contains(o.Sums, s.Sum) })
	})
}

func (v *verdict) judgePage() {
	traces, kept, lastRead := map[ID]*Trace{}, map[ID]bool{}, v.Reads[len(v.Reads)-1]
	for _, t := range v.Traces {
		traces[t.ID] = t
	}
	for _, o := range v.Followed[max(0, len(v.Followed)-len(lastRead.Digests)):] {
		kept[o.ID] = true
	}
	sampled, stored := map[ID][]Output{}, maps.Clone(kept)
	for _, o := range v.Sampled {
		sampled[o.ID], stored[o.ID] = []Output{o}, true
	}
	for _, a := range v.Answers {
		printed, marks := v.printed[a.ID], v.FollowedMarks[a.ID]
		// A sampled trace's later failure is like a late span, which the page may lack until it is due, or while it catches up.
		isCatchingUp := !a.IsLast && strings.Contains(a.Warnings, "catching up")
		if first := sampled[a.ID]; first != nil && (printed == nil || (!v.isDue(printed[0], a) || isCatchingUp) && len(a.Spans) <= len(first[0].Sums)) {
			printed, marks = first, v.SampledMarks[a.ID]
		}
		v.judgeAnswer(a, traces[a.ID], printed, marks, stored[a.ID])
	}
	maps.DeleteFunc(kept, func(id ID, _ bool) bool { return traces[id] != nil && traces[id].isDropped() })
	if v.notes["traces from the page"] < 100 || len(v.Surveys) == 0 {
		v.gaps = append(v.gaps, "hardly any answer of the page")
	}
	isOutput := func(id ID) bool { return len(v.printed[id]) > 0 && traces[id] != nil && !traces[id].isDropped() }
	output := len(slices.DeleteFunc(slices.Collect(maps.Keys(v.printed)), func(id ID) bool { return !isOutput(id) }))
	passes := func(id ID) bool {
		return isOutput(id) && slices.ContainsFunc(spansIn(traces[id], slices.Concat(v.printed[id], v.late[id])), func(s Span) bool { return s.Service == searched })
	}
	for n, s := range v.Surveys {
		v.judgeList(fmt.Sprint("the list of server ", n), s.Listed, kept, isOutput)
		v.judgeList(fmt.Sprint("the search of server ", n), s.Found, kept, passes)
		if v.Setup.Samples {
			v.judgeList(fmt.Sprint("all classes of server ", n), s.All, stored, func(id ID) bool { return stored[id] })
		}
		if s.Grouped < len(kept) || s.Grouped > output {
			v.broken("R77", "the groups do not add up to the output", "server %d: %d for %d traces", n, s.Grouped, len(kept))
		}
	}
}

func (v *verdict) judgeList(name string, listed []ID, kept map[ID]bool, belongs func(ID) bool) {
	seen := map[ID]bool{}
	for _, id := range listed {
		if seen[id] || !belongs(id) {
			v.broken("R77", "a trace is listed twice, or wrongly", "%x in %s", id, name)
		}
		seen[id] = true
	}
	for id := range kept {
		if !seen[id] && belongs(id) {
			v.broken("R77", "a trace is not listed", "%x in %s", id, name)
		}
	}
}

// isDue says whether the server must have known that output when it answered.
func (v *verdict) isDue(o Output, a Answer) bool {
	return o.At < a.Started || o.At < a.From-pageLag-v.stalled(o.At, a.From) && len(v.faults(a.From-afterFault, a.From+20, Outage)) == 0
}

func (v *verdict) judgeAnswer(a Answer, t *Trace, printed []Output, marks []string, isKept bool) {
	said := fmt.Sprintf("%x (%s) at %.1f: status %d, %d spans, %q", a.ID, t.Shape, a.From, a.Status, len(a.Spans), a.Warnings)
	isDue := false
	if len(printed) > 0 {
		out := printed[0].At
		said += fmt.Sprintf("; output at %.1f with %d; the server started at %.1f", out, len(printed[0].Sums), a.Started)
		isDue = v.isDue(printed[0], a)
	}
	if a.Status != 200 {
		if isKept && (a.IsLast || a.Status == 404 && isDue) {
			v.broken("R76", "the page does not find a trace that was output", "%s", said)
		} else if !slices.Contains([]int{0, 404, 503}, a.Status) {
			v.broken("R76", "the page fails", "%s", said)
		}
		return
	}
	v.notes["traces from the page"]++
	least, most := spansIn(t, printed[:min(1, len(printed))]), spansIn(t, slices.Concat(printed, v.late[a.ID]))
	isArriving := strings.Contains(a.Warnings, "till arriving")
	switch {
	case len(printed) > 1 || !isKept && len(v.late[a.ID]) > 0: // retention has passed between its outputs
		return
	case isArriving:
		v.notes["of them still arriving"]++
		least, most = nil, least
	case a.IsLast:
		least = most
	}
	shown := func(spans []Span) int {
		return len(slices.DeleteFunc(slices.Clone(spans), func(s Span) bool { return !slices.Contains(a.Spans, s.ID) }))
	}
	if shown(least) < len(least) || shown(most) < len(a.Spans) {
		v.broken("R76", "the page's spans are not those of the output", "%s", said)
	}
	if isArriving && isDue && isKept || !isArriving && strings.Contains(a.Warnings, "ossibly incomplete") != (len(marks) > 0) {
		v.broken("R76", "the page calls a trace otherwise than `etg cat`", "%s", said)
	}
}
