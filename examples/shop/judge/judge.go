// Package judge checks the clients' records and the final data against cleave's promises, P1 to P7.
//
// It knows nothing of how cleave works: it accepts exactly what one PostgreSQL that never loses a commit could have
// answered, apart from the time that P5 allows.
package judge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"cleave/examples/shop/history"
)

// Promise is one of P1 to P7.
type Promise int

// The promises.
const (
	P1 Promise = iota
	P2
	P3
	P4
	P5
	P6
	P7
)

var titles = [...]string{
	P1: "no acknowledged write is lost",
	P2: "each table has one writer",
	P3: "transactions are all or nothing",
	P4: "reads see acknowledged writes, joins one version",
	P5: "a cutover stalls writes for at most 2 s",
	P6: "once part of a transaction is seen, all of it is",
	P7: "foreign keys hold between stores",
}

const keptExamples = 5

// Finding is the verdict on one promise.
type Finding struct {
	Promise    string   `json:"promise"`
	Title      string   `json:"title"`
	Checks     int      `json:"checks"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// Verdict holds a finding for each promise.
type Verdict [len(titles)]Finding

// Check reads the final data and judges it with the records, which must be all since the shop was loaded.
func Check(ctx context.Context, dsn string, records ...*history.Record) (*Verdict, error) {
	data, err := ReadData(ctx, dsn, records)
	if err != nil {
		return nil, fmt.Errorf("read the final data: %w", err)
	}
	return Judge(data, records...), nil
}

// Judge is Check for data that has been read.
func Judge(data *Data, records ...*history.Record) *Verdict {
	j := &judge{data: data, records: records}
	for p, title := range titles {
		j.verdict[p] = Finding{Promise: fmt.Sprintf("P%d", p+1), Title: title}
	}
	j.checkOrders()
	j.checkStock()
	j.checkKeys()
	j.checkPadding()
	for _, r := range records {
		j.checkReads(r)
		j.checkDirect(r)
		j.checkStalls(r)
		if data.Size.Day {
			j.checkDay(r)
		}
	}
	return &j.verdict
}

// Err names the promises that were broken.
func (v *Verdict) Err() error {
	var broken []string
	for _, f := range v {
		if f.Violations > 0 {
			broken = append(broken, f.Promise)
		}
	}
	if broken == nil {
		return nil
	}
	return errors.New("broken promises: " + strings.Join(broken, ", "))
}

// Print writes a line for each promise, and examples of what broke it.
func (v *Verdict) Print(w io.Writer) {
	for _, f := range v {
		result := fmt.Sprintf("held (%d checks)", f.Checks)
		if f.Violations > 0 {
			result = fmt.Sprintf("BROKEN (%d of %d checks)", f.Violations, f.Checks)
		} else if f.Checks == 0 {
			result = "not put to the test"
		}
		fmt.Fprintf(w, "%s  %-50s %s\n", f.Promise, f.Title, result)
		for _, example := range f.Examples {
			fmt.Fprintf(w, "      %s\n", example)
		}
	}
}

type judge struct {
	data    *Data
	records []*history.Record
	orders  map[int64]*life // by id: the orders in the final data that a client placed
	verdict Verdict
}

// require counts one check of a promise, and a violation unless ok.
func (j *judge) require(p Promise, ok bool, format string, args ...any) bool {
	f := &j.verdict[p]
	f.Checks++
	if !ok {
		f.Violations++
		if len(f.Examples) < keptExamples {
			f.Examples = append(f.Examples, fmt.Sprintf(format, args...))
		}
	}
	return ok
}

// saysCommitted is in the one form of 08007 that acknowledges a write.
const saysCommitted = "the transaction was committed"

// requireOutcome checks a write's outcome against whether its effect is in the final data.
func (j *judge) requireOutcome(op *history.Op, applied bool, lost, spurious Promise) {
	switch op.Outcome {
	case history.Done:
		j.require(lost, applied, "%s was acknowledged, and is not in the final data", described{op})
	case history.Declined, history.Failed:
		j.require(spurious, !applied, "%s is in the final data, though the client was told: %s", described{op}, op.Error)
	case history.Unknown:
		if strings.Contains(op.Error, saysCommitted) {
			j.require(lost, applied, "%s is not in the final data, though the client was told: %s", described{op}, op.Error)
		}
	}
}

// ops yields the operations of one kind from every record.
func (j *judge) ops(kind history.Kind) iter.Seq[*history.Op] {
	return func(yield func(*history.Op) bool) {
		for _, r := range j.records {
			for i := range r.Ops {
				if r.Ops[i].Kind == kind && !yield(&r.Ops[i]) {
					return
				}
			}
		}
	}
}

// described formats an operation only if a violation needs it.
type described struct{ *history.Op }

func (d described) String() string {
	text := string(d.Kind)
	if d.Table != "" {
		text += " on " + d.Table
	}
	if d.Order != 0 {
		text += fmt.Sprintf(" of order %d", d.Order)
	} else if d.Customer != 0 {
		text += fmt.Sprintf(" of customer %d", d.Customer)
	}
	return fmt.Sprintf("%s (via %d, %s to %s)", text, d.Via, d.Start, d.End)
}
