package main

// An exporter, the OTLP backend that it sends to, and the promise that retention waits for it.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
)

const backendAddress = "127.0.0.1:4318"

type backend struct {
	status    atomic.Int64 // of its answers, if not 200
	shares    atomic.Int64 // the exporters' --shares, if not 0
	exporters [3]reader
}

// children returns the content of each field with that number, in a message whose fields all have a length.
func children(message []byte, number uint64) (found [][]byte) {
	for len(message) > 0 {
		key, n := binary.Uvarint(message)
		length, m := binary.Uvarint(message[n:])
		if key>>3 == number {
			found = append(found, message[n+m:][:length])
		}
		message = message[n+m+int(length):]
	}
	return found
}

// spanSums gives the digest of each span in a request, without the attribute and the `tracestate` that an exporter may add.
func spanSums(request []byte) (sums []uint64, thresholds map[uint64]string) {
	thresholds = map[uint64]string{}
	for _, group := range children(request, 1) {
		var resource []byte
		for _, attribute := range children(child(group, 1), 1) {
			if !bytes.Equal(child(attribute, 1), []byte("etg.possibly_incomplete")) {
				resource = field(resource, 1, attribute)
			}
		}
		for _, scope := range children(group, 2) {
			for _, span := range children(scope, 2) {
				state := child(span, 3)
				if len(state) > 0 {
					span = bytes.Replace(span, field(nil, 3, state), nil, 1)
				}
				sum := digest(resource, child(group, 3), child(scope, 1), span)
				if sums = append(sums, sum); len(state) > 0 {
					thresholds[sum] = string(state)
				}
			}
		}
	}
	return sums, thresholds
}

// forward serves the backend, and runs the exporters.
func (w *World) forward() {
	go http.Serve(must(net.Listen("tcp", backendAddress)), http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		reply.Header().Set("Content-Type", "application/x-protobuf")
		if status := w.backend.status.Load(); status != 0 {
			reply.WriteHeader(int(status))
		} else if err == nil {
			sums, thresholds := spanSums(body)
			w.note(func(r *Record) {
				maps.Copy(r.Thresholds, thresholds)
				r.Exported, r.ExportedAt = append(r.Exported, sums...), append(r.ExportedAt, slices.Repeat([]float64{now()}, len(sums))...)
			})
		}
	}))
	w.backend.shares.Store(w.Shares)
	for number := range max(1, w.Exporters) {
		go w.keepRunning(&w.backend.exporters[number], fmt.Sprint("exporter-", number), "R68", func() []string {
			words := []string{"export", "otlp", "--protocol", "http", "--to", "http://" + backendAddress}
			if shares := w.backend.shares.Load(); shares > 0 {
				words = append(words, "--shares", fmt.Sprint(shares))
			}
			return words
		})
	}
}

// refuse lets the backend answer every request with that status.
func refuse(status int64, length float64) func(*World) {
	return func(w *World) {
		w.during(Fault{How: backendAway, Effect: Drain}, nil, func() { w.backend.status.Store(status); rest(length); w.backend.status.Store(0) })
	}
}

func killExporter(length float64) func(*World) {
	return func(w *World) {
		w.during(Fault{How: backendAway, Effect: Drain}, nil, func() {
			w.backend.exporters[0].stayDown(func() { rest(length) })
		})
	}
}

// exportable gives each trace's spans of every class and late record, unless a policy drops the trace.
func (r *Record) exportable() map[ID][]uint64 {
	spans := map[ID][]uint64{}
	for _, o := range slices.Concat(r.Followed, r.FollowedLate, r.Sampled, r.SampledLate) {
		spans[o.ID] = append(spans[o.ID], o.Sums...)
	}
	for _, t := range r.Traces {
		if t.isDropped() {
			delete(spans, t.ID)
		}
	}
	return spans
}

// unexported gives the spans that were output and are not at the backend, and those that are there and were not output.
func (r *Record) unexported() (lacking, extra int) {
	exported := r.arrivals()
	output := map[uint64]bool{}
	for _, sums := range r.exportable() {
		if r.Setup.ExportLimit > 0 && !slices.ContainsFunc(sums, func(sum uint64) bool { return exported[sum] > 0 }) {
			continue // judgeLimit says whether it may be left out
		}
		for _, sum := range sums {
			output[sum] = true
		}
	}
	for sum := range output {
		if exported[sum] == 0 {
			lacking++
		}
	}
	return lacking, len(exported) - (len(output) - lacking)
}

// awaitExport gives the exporter two of its longest backoffs.
func (w *World) awaitExport() {
	for lacking, until := 1, now()+120; lacking > 0 && now() < until; rest(1) {
		w.note(func(r *Record) { lacking, _ = r.unexported() })
	}
}

// lackingAtBackend names a trace of each shape of which the backend has only some spans, or without a limit none.
func (v *verdict) lackingAtBackend() map[string]string {
	examples, spans, exported := map[string]string{}, v.exportable(), v.arrivals()
	for _, t := range v.Traces {
		all := slices.Compact(slices.Sorted(slices.Values(spans[t.ID])))
		lacking := len(slices.DeleteFunc(slices.Clone(all), func(sum uint64) bool { return exported[sum] > 0 }))
		if lacking > 0 && (v.Setup.ExportLimit == 0 || lacking < len(all)) {
			examples[t.Shape] = fmt.Sprintf("%x lacks %d of %d", t.ID, lacking, len(all))
		}
	}
	return examples
}

// arrivals says how often each span has reached the backend.
func (r *Record) arrivals() map[uint64]int {
	counts := map[uint64]int{}
	for _, sum := range r.Exported {
		counts[sum]++
	}
	return counts
}

func (v *verdict) judgeExport() {
	lacking, extra := v.unexported()
	if v.notes["spans at the backend"] = len(v.Exported); lacking > 0 {
		v.broken("R68", "spans that were output never reached the backend", "%d, of traces such as %v", lacking, v.lackingAtBackend())
	}
	if extra > 0 {
		v.broken("R69", "the backend has spans that were not output, or are changed", "%d", extra)
	}
	v.judgeThresholds()
	v.judgeRepeats()
	if v.Setup.ExportLimit > 0 {
		v.judgeLimit()
	}
}
