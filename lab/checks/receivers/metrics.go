package main

// Span metrics: what the senders' spans add up to, and what `etg metrics` says of them meanwhile and at the end.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const exactAfter = 30.0 // the totals have a span this long after it has entered

var (
	bounds      = [...]float64{2, 4, 6, 8, 10, 50, 100, 200, 400, 800, 1000, 1400, 2000, 5000, 10000, 15000, math.Inf(1)} // the connector's, in milliseconds
	kindNames   = []string{internal: "INTERNAL", server: "SERVER", client: "CLIENT", producer: "PRODUCER", consumer: "CONSUMER"}
	metricLine  = regexp.MustCompile(`(?m)^traces_span_metrics_(\w+)\{(.*)\} (\S+)$`)
	metricLabel = regexp.MustCompile(`(\w+)="([^"]*)"`)
)

type Tally struct {
	Calls, Count int
	Buckets      [len(bounds)]int // cumulative
	Millis       float64
}

// Tallies are kept by service, name, kind and status.
type Tallies map[string]Tally

// A Scrape is one answer of `etg metrics`.
type Scrape struct {
	From, To float64
	Tallies  Tallies
}

func seriesOf(service int, name string, kind int, isError bool) string {
	return fmt.Sprintf("service-%d %s SPAN_KIND_%s STATUS_CODE_%s", service, name, kindNames[kind], map[bool]string{true: "ERROR", false: "UNSET"}[isError])
}

func (all Tallies) add(series string, more Tally) {
	sum := all[series]
	sum.Calls, sum.Count, sum.Millis = sum.Calls+more.Calls, sum.Count+more.Count, sum.Millis+more.Millis
	for i, count := range more.Buckets {
		sum.Buckets[i] += count
	}
	all[series] = sum
}

func (all Tallies) count(series string, millis float64) {
	one := Tally{Calls: 1, Count: 1, Millis: millis}
	for i, bound := range bounds {
		if millis <= bound {
			one.Buckets[i] = 1
		}
	}
	all.add(series, one)
}

// excess describes a series in which any number is higher than in the other tallies, or is empty. Sums may differ by rounding.
func (all Tallies) excess(over Tallies) string {
	for _, series := range slices.Sorted(maps.Keys(all)) {
		a, b := all[series], over[series]
		isHigher := a.Calls > b.Calls || a.Count > b.Count || a.Millis > b.Millis*(1+1e-9)
		for i := range a.Buckets {
			isHigher = isHigher || a.Buckets[i] > b.Buckets[i]
		}
		if isHigher {
			return fmt.Sprintf("%s: %v against %v", series, a, b)
		}
	}
	return ""
}

func parseTallies(text string) Tallies {
	all := Tallies{}
	for _, line := range metricLine.FindAllStringSubmatch(text, -1) {
		labels, value := map[string]string{}, must(strconv.ParseFloat(line[3], 64))
		for _, it := range metricLabel.FindAllStringSubmatch(line[2], -1) {
			labels[it[1]] = it[2]
		}
		var one Tally
		switch line[1] {
		case "calls_total":
			one.Calls = int(value)
		case "duration_milliseconds_count":
			one.Count = int(value)
		case "duration_milliseconds_sum":
			one.Millis = value
		case "duration_milliseconds_bucket":
			one.Buckets[slices.Index(bounds[:], must(strconv.ParseFloat(labels["le"], 64)))] = int(value)
		}
		all.add(strings.Join([]string{labels["service_name"], labels["span_name"], labels["span_kind"], labels["status_code"]}, " "), one)
	}
	return all
}

func (w *World) watchMetrics() {
	for ; ; rest(2) {
		since := now()
		command := w.etg("metrics")
		output, err := command.CombinedOutput()
		if err == nil {
			scrape := Scrape{since, now(), parseTallies(string(output))}
			w.note(func(r *Record) { r.Scrapes = append(r.Scrapes, scrape) })
		} else if !w.commandsFailed(since, false) && !w.isOutdated(command.Args[0], lastLine(string(output))) {
			w.incident("R73", "`etg metrics` failed", lastLine(string(output)))
		}
	}
}

// talliesOf adds up some requests. A copy has no tallies of its own.
func (r *Record) talliesOf(counts func(*Request) bool) Tallies {
	all := Tallies{}
	for _, q := range r.Requests {
		if counts(q) {
			for series, it := range q.Tallies {
				all.add(series, it)
			}
		}
	}
	return all
}

func (r *Record) enteredBy(at float64) Tallies {
	return r.talliesOf(func(q *Request) bool { return cmp.Or(q.Acked, math.Inf(1)) < at })
}

func (w *World) awaitMetrics() {
	for isBehind, until := true, now()+exactAfter; isBehind && now() < until; rest(1) {
		w.note(func(r *Record) {
			isBehind = len(r.Scrapes) == 0 || r.enteredBy(now()).excess(r.Scrapes[len(r.Scrapes)-1].Tallies) != ""
		})
	}
}

func (v *verdict) judgeMetrics() {
	if len(v.Scrapes) < 10 {
		v.gaps = append(v.gaps, "hardly any answer of `etg metrics`")
	}
	for i, s := range v.Scrapes {
		if text := v.Scrapes[max(0, i-1)].Tallies.excess(s.Tallies); text != "" {
			v.broken("R74", "a total fell", "at %.1f: %s", s.From, text)
		}
		if text := s.Tallies.excess(v.talliesOf(func(q *Request) bool { return q.Due <= s.To })); text != "" {
			v.broken("R73", "more was counted than was sent", "at %.1f: %s", s.From, text)
		}
		due := s.From - exactAfter - v.stalled(s.From-exactAfter, s.From)
		if i == len(v.Scrapes)-1 {
			due = v.End
		} else if len(v.faults(due, s.From, Takeover)) > 0 {
			continue
		}
		if text := v.enteredBy(due).excess(s.Tallies); text != "" {
			v.broken("R73", "acknowledged spans were not counted", "at %.1f: %s", s.From, text)
		}
	}
}
