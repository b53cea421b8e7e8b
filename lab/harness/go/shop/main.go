// A ticket shop of four services, each traced by an OpenTelemetry SDK of its own.
//
// It serves requests until its standard input closes. For each one that fails it prints the trace's
// ID and the IDs of all its spans, which is the record that a test holds the output against.
// The SDKs are set up by the usual OTEL_* variables.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

var names = []string{"storefront", "seats", "payments", "bank"}

type request struct {
	services []*sdk.TracerProvider
	fails    bool
	spanIDs  []string
}

// call serves the request in one service, which calls the next once or twice.
func (r *request) call(ctx context.Context, depth int) trace.TraceID {
	ctx, span := r.services[depth].Tracer("shop").Start(ctx, "POST /"+names[depth],
		trace.WithSpanKind(trace.SpanKindServer),
		trace.WithAttributes(attribute.Int("seat.row", rand.IntN(40))))
	defer span.End()
	r.spanIDs = append(r.spanIDs, span.SpanContext().SpanID().String())
	time.Sleep(rand.N(20 * time.Millisecond))
	if depth+1 < len(names) {
		for range 1 + rand.IntN(2) {
			r.call(ctx, depth+1)
		}
	} else if r.fails {
		// Only a leaf fails, so the root looks healthy.
		span.RecordError(errors.New("card declined"))
		span.SetStatus(codes.Error, "card declined")
	}
	return span.SpanContext().TraceID()
}

func service(name string) *sdk.TracerProvider {
	retry := otlptracegrpc.RetryConfig{
		Enabled: true, InitialInterval: 100 * time.Millisecond, MaxInterval: time.Second,
	}
	exporter, err := otlptracegrpc.New(context.Background(), otlptracegrpc.WithRetry(retry))
	if err != nil {
		log.Fatal(err)
	}
	return sdk.NewTracerProvider(sdk.WithBatcher(exporter, sdk.WithBlocking()),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", name))))
}

func main() {
	rate := flag.Int("rate", 200, "requests a second")
	failOneIn := flag.Int("fail-one-in", 10, "how rarely a request fails")
	flag.Parse()
	// A span that the SDK drops would make the record wrong.
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Fatal(err) }))

	var services []*sdk.TracerProvider
	for _, name := range names {
		services = append(services, service(name))
	}
	open, closeShop := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		closeShop()
	}()

	var requests sync.WaitGroup
	ticks := time.Tick(time.Second / time.Duration(*rate))
	for count := 0; open.Err() == nil; count++ {
		<-ticks
		requests.Go(func() {
			r := request{services: services, fails: count%*failOneIn == 0}
			if id := r.call(context.Background(), 0); r.fails {
				fmt.Println(id, strings.Join(r.spanIDs, " "))
			}
		})
	}
	requests.Wait()
	for _, service := range services {
		if err := service.Shutdown(context.Background()); err != nil {
			log.Fatal(err)
		}
	}
}
