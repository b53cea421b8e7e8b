package main

// The record is all that the judge sees: what clients sent and got back, and which faults there were. Times are seconds since the start.

import (
	"compress/gzip"
	"encoding/gob"
	"io"
	"os"
)

type ID [16]byte

type Record struct {
	Scenario string
	Seed     uint64
	Setup    Setup
	Settings []Settings // the first are those of `etg init`
	Faults   []Fault
	Requests []*Request
	Traces   []*Trace // only those that have an error, or would have one by the rule
	Spans    int      // healthy ones too

	Followed, FollowedLate []Output
	Reads                  []Read // the last is made when all is over
	Late                   []Output
	Resumed                []uint64          // what runs of `etg cat --checkpoint` printed
	Exported               []uint64          // the spans that the backend has accepted
	ExportedAt             []float64         // when it got each
	Thresholds             map[uint64]string // the `tracestate` of those that came with one
	Sampled                []Output          // what the follower of `--class sampled` got
	SampledLate            []Output          // and that of its late records
	SampledRead            []uint64          // and a read of them at the end
	SampledReadAt          float64           // when that read had ended
	Lookups                []Lookup
	NewPage                [2]float64 // from when the last server of the page was killed until its successor had had its time
	Scrapes                []Scrape
	Answers                []Answer
	Surveys                []Survey
	Verified               string
	VerifyCode             int
	Marks, FollowedMarks   map[ID][]string
	SampledMarks           map[ID][]string
	Statuses               []Status
	Probes                 []Probe
	Peaks                  []Peak
	LogSizes               []LogSize
	PartBytes              int64
	Stalls                 [][2]float64 // when the check itself got no CPU
	Incidents              []Finding    // what was seen directly, such as a node's exit
	End                    float64
}

type Settings struct {
	From, Done            float64 // when the command began and returned
	Reach, Lookback, Hold float64
	Rule                  bool
}

// An Effect says what the documents allow a fault to cost.
type Effect int

const (
	Drain       Effect = iota // nothing
	Takeover                  // nothing, as other collectors or assemblers stand in
	OneReceiver               // up to 35 s
	Stop                      // no output while it lasts, but spans are accepted
	Outage                    // no span is accepted while it lasts
)

type Fault struct {
	From, To float64
	Full     float64 // when the disk had no free byte
	How      string
	Nodes    []string
	Effect   Effect
	NoLog    bool // the receivers in Nodes answer probes, but cannot write
	Freeze   bool // the senders are paused too
	Missed   bool // none of its nodes had a process
}

// No speed is promised for a backlog. It counts as a fault until the status says `flowing`, for at most 60 s.
const catchingUp = "catching up"

// A --log-size that a fault has filled may stop the intake. That counts as a fault from when the status names it until the operator has given room.
const stopped = "stop at --log-size"

// The backend refuses, or the exporter is dead. That may cost the output nothing.
const backendAway = "no export"

type Request struct {
	Due, Sent, Acked float64 // Acked is 0 if it never was
	Spans            int
	Copy             int // index of the request that repeats it, or 0
	Tries            []Try
	Tallies          Tallies // with --span-metrics
}

type Try struct {
	From, To float64
	Receiver int
	Status   int // as in HTTP, or 0 without a reply
	Text     string
}

type Span struct {
	Sum        uint64
	ID         uint64 // as Jaeger's API prints it
	Service    int
	Start, End float64
	Parent     int // index in the trace, or -1
	Request    int
	Error      bool
	ByRule     bool // an error only while the rule is in force
	Groups     int  // for a message, how many consumers earlier traces have shown
	Awaits     bool // a call that was given up, or a message
	Replied    bool // a call that got its reply, from a peer that sends its server spans
	Outside    bool // its parent belongs to a caller that sends no spans
	Orphan     bool // its caller usually sends its span, but has been killed
	Surprise   bool // nothing announces it, and it comes long after the others
}

type Trace struct {
	ID    ID
	Shape string
	Spans []Span
	Grows bool // its spans follow each other well within the reach
}

// An Output is a trace or a late record, as `etg cat` printed it.
type Output struct {
	ID     ID
	At     float64
	Sums   []uint64
	Starts []uint64
	Mixed  bool // its spans have different trace IDs
}

type Read struct {
	From, To float64
	Digests  []uint64
	Failed   bool // it ended with an error
}

type Status struct {
	From, To   float64
	Failure    string
	IsOutdated bool // the older release was asked after the version had risen
	Verdict    struct{ Condition, Sentence string }
	Warnings   []string
	Oldest     float64 // -1 if not given
	Counts     struct {
		Spans, Traces, Arriving, Malformed int
		Marked                             int `json:"possibly_incomplete"`
		Late                               int `json:"late_spans"`
		Reasons                            map[string]int
	}
	Nodes []struct {
		Role, State, Address string
		ID                   int
	}
	Receivers []struct {
		ID    int
		State string
	}
	Canary int // index of the trace that was sent right after it, or -1
}

// A Probe records a change in the answer of a receiver's /readyz.
type Probe struct {
	At    float64
	Node  string
	Ready bool
}

type Peak struct {
	Node          string
	Bytes, Budget int64
}

type LogSize struct {
	At             float64
	Bytes, Largest int64
	Limit          int64 // the largest --log-size so far
}

type Finding struct{ Promise, Kind, Example string }

func (o Output) digest() uint64 {
	sum := le.Uint64(o.ID[:]) ^ le.Uint64(o.ID[8:])
	for _, it := range o.Sums {
		sum = sum*0x9e3779b97f4a7c15 + it
	}
	return sum
}

func (r *Record) encode(to io.Writer) { check(gob.NewEncoder(to).Encode(r)) }

func decode(from io.Reader) (r *Record) {
	check(gob.NewDecoder(from).Decode(&r))
	return r
}

func (r *Record) save(path string) {
	file := must(os.Create(path))
	packed := must(gzip.NewWriterLevel(file, 1))
	r.encode(packed)
	check(packed.Close())
	check(file.Close())
}

func load(path string) *Record { return decode(must(gzip.NewReader(must(os.Open(path))))) }
